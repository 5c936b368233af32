/* A preloaded fsync. It appends to $SYNC_LOG the inode that it syncs, and "INODE NAME INODE" for each entry of a directory. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int fsync(int descriptor) {
    int log = open(getenv("SYNC_LOG"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    struct stat synced, child;
    fstat(descriptor, &synced);
    dprintf(log, "%ju\n", (uintmax_t)synced.st_ino);
    DIR *directory = S_ISDIR(synced.st_mode) ? fdopendir(openat(descriptor, ".", O_RDONLY)) : NULL;
    if (directory) {
        for (struct dirent *entry; (entry = readdir(directory));) {
            if (fstatat(descriptor, entry->d_name, &child, 0) == 0) {
                dprintf(log, "%ju %s %ju\n", (uintmax_t)synced.st_ino, entry->d_name, (uintmax_t)child.st_ino);
            }
        }
        closedir(directory);
    }
    close(log);
    __typeof__(fsync) *sync_file = dlsym(RTLD_NEXT, "fsync");
    return sync_file(descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }
