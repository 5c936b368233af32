/* A preloaded resolver. It answers "db.test" with $RESOLVED_ADDRESS after $RESOLVER_DELAY_S, without a query. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    if (name && strcmp(name, "db.test") == 0) {
        sleep(atoi(getenv("RESOLVER_DELAY_S")));
        name = getenv("RESOLVED_ADDRESS");
    }
    __typeof__(getaddrinfo) *resolve_name = dlsym(RTLD_NEXT, "getaddrinfo");
    return resolve_name(name, service, hints, result);
}
