// Preloaded into a local cluster, this makes each node a small machine: one core of its own, a slower one,
// that also pays for every packet as a software network makes it. SIGUSR2 sets its clock an hour ahead, or
// back.
//
//   cc -O2 -shared -fPIC -o build/small_machine.so bench/small_machine.c
//   LD_PRELOAD=$PWD/build/small_machine.so FIRST_CORE=0 SLOWDOWN=2 PACKET_US=20 bench/failover.py ...
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

static const size_t kDatagramBytes = 1200;
static double slowdown = 1;
static double packet_us = 0;
static volatile sig_atomic_t clock_error_s = 0;

static void toggle_clock(int signal) {
  (void)signal;
  clock_error_s = 3600 - clock_error_s;
}

static double thread_us(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (double)time.tv_sec * 1e6 + (double)time.tv_nsec / 1e3;
}

// Spins for the packets, and for the work that the thread has done since it last paid.
static void pay(size_t packets) {
  static __thread double paid_until_us;
  if (packet_us == 0) return;
  const double now_us = thread_us();
  paid_until_us = now_us + (now_us - paid_until_us) * (slowdown - 1) + (double)packets * packet_us;
  while (thread_us() < paid_until_us) {
  }
}

__attribute__((constructor)) static void start(int count, char** arguments) {
  if (count < 3 || strcmp(arguments[1], "node") != 0) return;
  signal(SIGUSR2, toggle_clock);
  slowdown = atof(getenv("SLOWDOWN"));
  packet_us = atof(getenv("PACKET_US"));
  for (int index = 2; index + 1 < count; ++index) {
    if (strcmp(arguments[index], "--name") != 0) continue;
    cpu_set_t cores;
    CPU_ZERO(&cores);
    CPU_SET(atoi(getenv("FIRST_CORE")) + atoi(arguments[index + 1] + 1), &cores);
    sched_setaffinity(0, sizeof cores, &cores);
  }
}

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

int clock_gettime(clockid_t clock, struct timespec* time) {
  static __typeof__(&clock_gettime) next;
  if (next == NULL) next = NEXT(clock_gettime);
  const int result = next(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += clock_error_s;
  return result;
}

int recvmmsg(int socket, struct mmsghdr* headers, unsigned count, int flags, struct timespec* timeout) {
  const int received = NEXT(recvmmsg)(socket, headers, count, flags, timeout);
  for (int index = 0; index < received; ++index) {
    struct cmsghdr* stamp = CMSG_FIRSTHDR(&headers[index].msg_hdr);
    if (stamp != NULL) ((struct timespec*)CMSG_DATA(stamp))->tv_sec += clock_error_s;
  }
  if (received > 0) pay(received);
  return received;
}

int sendmmsg(int socket, struct mmsghdr* headers, unsigned count, int flags) {
  size_t packets = 0;
  for (unsigned index = 0; index < count; ++index)
    packets += (headers[index].msg_hdr.msg_iov->iov_len + kDatagramBytes - 1) / kDatagramBytes;
  pay(packets);
  return NEXT(sendmmsg)(socket, headers, count, flags);
}

// A link's packets are of the common 1,500 bytes, gathered by fours.
ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  pay(1 + size / 6000);
  return NEXT(send)(socket, bytes, size, flags);
}

ssize_t recv(int socket, void* bytes, size_t size, int flags) {
  const ssize_t received = NEXT(recv)(socket, bytes, size, flags);
  if (received > 0) pay(1 + received / 6000);
  return received;
}
