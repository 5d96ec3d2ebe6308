// Preloaded into a till, this stands for a disk that does not take what is written to the journal.
//
// While the file HANG_WHILE exists, no sync of the journal ends, and the file HUNG is made to say so. PASS_ONE lets one end.
// ON_THE_DISK has the first ring as the disk has it after a failed sync. Dropping the ring from the cache shows that.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_named(int file, const char *name) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, name);
}

int fdatasync(int file) {
    while (is_named(file, "device.journal") && !access(getenv("HANG_WHILE"), F_OK)) {
        close(creat(getenv("HUNG"), 0600));
        usleep(10000);
        if (!access(getenv("PASS_ONE"), F_OK)) {
            unlink(getenv("HUNG"));
            unlink(getenv("PASS_ONE"));
            break;
        }
    }
    return syscall(SYS_fdatasync, file);
}

int posix_fadvise(int file, off_t offset, off_t length, int advice) {
    int is_ring = advice == POSIX_FADV_DONTNEED && is_named(file, "device.journal-0");
    int disk = is_ring ? open(getenv("ON_THE_DISK"), O_RDONLY) : -1;
    if (disk < 0) return 0;
    char link[64], page[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int cache = open(link, O_WRONLY | O_TRUNC);
    for (ssize_t bytes; (bytes = read(disk, page, sizeof page)) > 0;)
        if (write(cache, page, bytes) != bytes) abort();
    close(cache);
    close(disk);
    return 0;
}
