// Adds offsets to the clocks of the process that preloads it. x86-64 only.
// $CLOCK_OFFSET_FILE holds two native 64-bit integers: the wall clock's offset and the monotonic clocks', in nanoseconds.
// It redirects the process's own vDSO entry, because a node does not read its clocks through libc.
// The kernel's timers keep the real clocks, so a negative monotonic offset turns a wait for a deadline into a busy loop.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/sockios.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile struct {
    int64_t wall_ns, monotonic_ns;
} *offsets;

static void add_offset(struct timespec *time, int64_t offset_ns) {
    int64_t time_ns = time->tv_sec * 1000000000 + time->tv_nsec + offset_ns;
    *time = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
}

static int read_clock(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    if (result == 0 && id >= 0 && id != CLOCK_PROCESS_CPUTIME_ID && id != CLOCK_THREAD_CPUTIME_ID)
        add_offset(time, id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE ? offsets->wall_ns : offsets->monotonic_ns);
    return result;
}

// A datagram's arrival time is on the wall clock too.
int ioctl(int descriptor, unsigned long request, void *argument) {
    int result = syscall(SYS_ioctl, descriptor, request, argument);
    if (result == 0 && request == SIOCGSTAMPNS_OLD) add_offset(argument, offsets->wall_ns);
    return result;
}

__attribute__((constructor)) static void redirect_clock(void) {
    offsets = mmap(NULL, sizeof *offsets, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
    uint8_t *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    uintptr_t start = 0, end = 0;
    char line[512];
    for (FILE *maps = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, maps);)
        if (strstr(line, "[vdso]")) sscanf(line, "%lx-%lx", &start, &end);
    if (offsets == MAP_FAILED || !entry || mprotect((void *)start, end - start, PROT_READ | PROT_WRITE | PROT_EXEC)) {
        perror("cannot redirect clock_gettime");
        _exit(2);
    }
    uint8_t jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};  // mov rax, read_clock; jmp rax
    void *target = read_clock;
    memcpy(jump + 2, &target, 8);
    memcpy(entry, jump, sizeof jump);
}
