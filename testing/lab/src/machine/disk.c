// Preloaded into a server or a device, so that the lab can slow and count its durable writes with any build.
//
// A seccomp filter traps every system call that makes data durable, so it does not matter whether the program calls
// the C library or the kernel. The handler makes the call, and then sleeps for as long as the control file says.
// The C library's `fsync` and `fdatasync` do the same with no trap, which spares nearly every sync a signal.
// `disk.rs` has the other half.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <gnu/lib-names.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdatomic.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

// The control file. `Word` in disk.rs lists the same fields.
static struct {
    _Atomic uint64_t sync_ns, is_serial, counts_bytes, syncs, written_bytes, free_at_ns;
} *disk;

// None of the trapped calls uses its fifth argument. The handler puts this there, so that its own call passes.
#define PASS 0x5ea311feu
// How soon a waiting write notices that its fault has ended.
#define NAP_NS_MAX 50000000

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define RETURN(action) BPF_STMT(BPF_RET | BPF_K, action)
#define ALLOW_UNLESS_IS(value) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 1, 0), RETURN(SECCOMP_RET_ALLOW)
#define TRAP_UNLESS_PASSED                                                                                  \
    LOAD(args[4]), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PASS, 0, 1), RETURN(SECCOMP_RET_ALLOW), RETURN(SECCOMP_RET_TRAP)
// Each of these leaves the call's number loaded if it is another call.
#define TRAP(call) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 4), TRAP_UNLESS_PASSED
#define TRAP_IF_FLAG(call, argument, flags)                                                                 \
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 7), LOAD(args[argument]),                                  \
        BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, flags, 1, 0), RETURN(SECCOMP_RET_ALLOW), TRAP_UNLESS_PASSED
#define INSTALL(filter) install(filter, sizeof filter / sizeof *filter)

#if defined(__x86_64__)
static const int ARGUMENT_REGISTERS[] = {REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9};
#define ARGUMENT(context, index) (context)->uc_mcontext.gregs[ARGUMENT_REGISTERS[index]]
#define RESULT(context) (context)->uc_mcontext.gregs[REG_RAX]
#elif defined(__aarch64__)
#define ARGUMENT(context, index) (context)->uc_mcontext.regs[index]
#define RESULT(context) (context)->uc_mcontext.regs[0]
#else
#error "the lab runs on x86-64 and arm64"
#endif

static void fail(const char *what) {
    perror(what);
    _exit(125);
}

static void install(struct sock_filter *filter, unsigned short length) {
    struct sock_fprog program = {length, filter};
    unsigned flags = SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    if (syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program)) fail("the lab cannot trap syncs: seccomp");
}

// Every write to a file that was opened with O_DSYNC or O_SYNC is durable. A filter outlasts the descriptor, so the
// handler looks at the flags again.
static void trap_writes_to(int descriptor) {
    static _Atomic char is_trapped[1024];
    if (descriptor < (int)sizeof is_trapped && atomic_exchange(&is_trapped[descriptor], 1)) return;
#define TRAP_WRITE(call) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 7), LOAD(args[0]), ALLOW_UNLESS_IS(descriptor), TRAP_UNLESS_PASSED
    struct sock_filter filter[] = {
        LOAD(nr),
        TRAP_WRITE(SYS_write),
        TRAP_WRITE(SYS_writev),
        TRAP_WRITE(SYS_pwrite64),
        TRAP_WRITE(SYS_pwritev),
        TRAP_WRITE(SYS_pwritev2),
        RETURN(SECCOMP_RET_ALLOW),
    };
    INSTALL(filter);
}

static int is_durable(int call, int descriptor, long write_flags) {
    if (call == SYS_pwritev2 && write_flags & (RWF_DSYNC | RWF_SYNC)) return 1;
    int is_write = call == SYS_write || call == SYS_writev || call == SYS_pwrite64 || call == SYS_pwritev || call == SYS_pwritev2;
    return !is_write || fcntl(descriptor, F_GETFL) & O_DSYNC;
}

// The C library's own, since the one that the program sees may have been skewed.
static __typeof__(clock_gettime) *read_clock;

static uint64_t monotonic_ns(void) {
    struct timespec time;
    read_clock(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000ull + time.tv_nsec;
}

// A write that a fault has slowed ends with the fault, if not before.
static void wait_for_disk(void) {
    uint64_t sync_ns = disk->sync_ns;
    if (!sync_ns) return;
    uint64_t now_ns = monotonic_ns(), done_ns = now_ns + sync_ns;
    if (disk->is_serial) {
        uint64_t free_at_ns = disk->free_at_ns;
        do done_ns = (free_at_ns > now_ns ? free_at_ns : now_ns) + sync_ns;
        while (!atomic_compare_exchange_weak(&disk->free_at_ns, &free_at_ns, done_ns));
    }
    for (; now_ns < done_ns && disk->sync_ns >= sync_ns; now_ns = monotonic_ns()) {
        uint64_t wake_ns = done_ns < now_ns + NAP_NS_MAX ? done_ns : now_ns + NAP_NS_MAX;
        struct timespec time = {wake_ns / 1000000000, wake_ns % 1000000000};
        syscall(SYS_clock_nanosleep, CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
    }
}

static int sync_untrapped(int call, int descriptor) {
    int result = syscall(call, descriptor, 0L, 0L, 0L, (long)PASS);
    if (result == 0 && disk) {
        disk->syncs++;
        wait_for_disk();
    }
    return result;
}

int fsync(int descriptor) { return sync_untrapped(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_untrapped(SYS_fdatasync, descriptor); }

static void on_trap(int signal, siginfo_t *trap, void *interrupted) {
    (void)signal;
    ucontext_t *context = interrupted;
    int call = trap->si_syscall, callers_errno = errno;
    long first = ARGUMENT(context, 0), last = ARGUMENT(context, 5);
    long result = syscall(call, first, ARGUMENT(context, 1), ARGUMENT(context, 2), ARGUMENT(context, 3), (long)PASS, last);
    RESULT(context) = result < 0 ? -errno : result;
    if (result >= 0 && call == SYS_openat) {
        trap_writes_to(result);
    } else if (result >= 0 && is_durable(call, first, last)) {
        disk->syncs++;
        wait_for_disk();
    }
    errno = callers_errno;
}

__attribute__((constructor)) static void start(void) {
    const char *path = getenv("SEAMLINE_LAB_DISK");
    if (!path) return;
    int control = open(path, O_RDWR | O_CLOEXEC);
    void *mapped = mmap(NULL, sizeof *disk, PROT_READ | PROT_WRITE, MAP_SHARED, control, 0);
    if (mapped == MAP_FAILED) fail(path);
    close(control);
    read_clock = dlsym(dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD), "clock_gettime");
    if (!read_clock) fail("the lab cannot find the clock");
    disk = mapped;
    // Writes that were waiting have died with the last run.
    disk->free_at_ns = 0;
    struct sigaction action = {.sa_sigaction = on_trap, .sa_flags = SA_SIGINFO};
    if (sigaction(SIGSYS, &action, NULL) || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)) fail("the lab cannot trap syncs");
    struct sock_filter filter[] = {
        LOAD(nr),
        TRAP(SYS_fsync),
        TRAP(SYS_fdatasync),
        TRAP(SYS_syncfs),
        TRAP(SYS_sync),
        TRAP_IF_FLAG(SYS_msync, 2, MS_SYNC),
        TRAP_IF_FLAG(SYS_sync_file_range, 3, SYNC_FILE_RANGE_WAIT_AFTER),
        TRAP_IF_FLAG(SYS_pwritev2, 5, RWF_DSYNC | RWF_SYNC),
        TRAP_IF_FLAG(SYS_openat, 2, O_DSYNC),
        // Syncs through a ring could not be seen, so the program is told that there are no rings.
        ALLOW_UNLESS_IS(SYS_io_uring_setup),
        RETURN(SECCOMP_RET_ERRNO | ENOSYS),
    };
    INSTALL(filter);
}

static int is_file(int descriptor) {
    struct stat file;
    return !fstat(descriptor, &file) && S_ISREG(file.st_mode);
}

// The kernel counts the bytes that a process writes to a real disk, and not those to files in memory. No pipe or socket
// takes a write at an offset.
static ssize_t counted(int descriptor, ssize_t bytes, int has_offset) {
    if (bytes > 0 && disk && disk->counts_bytes && descriptor > STDERR_FILENO && (has_offset || is_file(descriptor)))
        disk->written_bytes += bytes;
    return bytes;
}

#define COUNT(name, has_offset, parameters, arguments)                                                      \
    ssize_t name parameters {                                                                               \
        static __typeof__(name) *next;                                                                      \
        if (!next) next = dlsym(RTLD_NEXT, #name);                                                          \
        return counted(descriptor, next arguments, has_offset);                                             \
    }

COUNT(write, 0, (int descriptor, const void *bytes, size_t length), (descriptor, bytes, length))
COUNT(writev, 0, (int descriptor, const struct iovec *parts, int count), (descriptor, parts, count))
COUNT(pwrite, 1, (int descriptor, const void *bytes, size_t length, off_t at), (descriptor, bytes, length, at))
COUNT(pwrite64, 1, (int descriptor, const void *bytes, size_t length, off64_t at), (descriptor, bytes, length, at))
COUNT(pwritev, 1, (int descriptor, const struct iovec *parts, int count, off_t at), (descriptor, parts, count, at))
COUNT(pwritev64, 1, (int descriptor, const struct iovec *parts, int count, off64_t at), (descriptor, parts, count, at))
