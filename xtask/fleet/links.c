// A network in user space. Each host has a TUN device and a link with a limit on packets a second (in and
// out together), a limit on bytes a second (each way), a delay, a loss rate and a power switch.
// Settings and counters are in a shared file: 16 numbers of 64 bits for each host.
// Host i is 198.18.0.(i + 1). The last host is the load. Port 7480 (metrics) is not limited.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

typedef uint64_t u64;
typedef struct {
    volatile u64 pps, bps, delay_ns, down, loss_ppm, queue_ns;
    volatile u64 packets, sent, received, dropped, wait_ns, wait_max_ns, sent_to_load, late_max_ns, unused[2];
} Link;
typedef struct Packet { struct Packet *next; u64 due; int length, is_free; unsigned char bytes[]; } Packet;
typedef struct {
    int fd, count;
    pthread_mutex_t lock;
    Packet **heap, *first, *last;
    u64 packet_clock, send_clock, receive_clock;
} Host;

enum { HOSTS_MAX = 64, HEAP_MAX = 1 << 18 };
static Link *links;
static Host hosts[HOSTS_MAX];
static int count, threads, period_ns;

static u64 now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000000ull + t.tv_nsec;
}

static u64 max(u64 a, u64 b) { return a > b ? a : b; }

// Returns when a packet that comes at `at` has passed host i's link, or 0 if the queue is full.
static u64 pass(int i, u64 *byte_clock, u64 at, int length) {
    Link *link = links + i;
    u64 pps = link->pps, bps = link->bps;
    u64 counted = pps ? max(at, hosts[i].packet_clock) + 1000000000ull / pps : at;
    u64 done = bps ? max(counted, *byte_clock) + length * 1000000000ull / bps : counted;
    if (done - at > link->queue_ns) return link->dropped++, 0;
    hosts[i].packet_clock = counted, *byte_clock = done;
    link->packets++, link->wait_ns += done - at;
    if (done - at > link->wait_max_ns) link->wait_max_ns = done - at;
    return done;
}

static void push(Host *host, Packet *packet) {
    pthread_mutex_lock(&host->lock);
    if (host->count == HEAP_MAX) free(packet);
    else {
        int i = host->count++;
        for (; i && host->heap[(i - 1) / 2]->due > packet->due; i = (i - 1) / 2) host->heap[i] = host->heap[(i - 1) / 2];
        host->heap[i] = packet;
    }
    pthread_mutex_unlock(&host->lock);
}

static Packet *pop(Host *host, u64 until) {
    Packet *top = NULL, **heap = host->heap;
    pthread_mutex_lock(&host->lock);
    if (host->count && heap[0]->due <= until) {
        top = heap[0];
        Packet *moved = heap[--host->count];
        int i = 0;
        for (int child; (child = 2 * i + 1) < host->count; i = child) {
            child += child + 1 < host->count && heap[child + 1]->due < heap[child]->due;
            if (heap[child]->due >= moved->due) break;
            heap[i] = heap[child];
        }
        heap[i] = moved;
    }
    pthread_mutex_unlock(&host->lock);
    return top;
}

static void take(int from, unsigned *seed) {
    unsigned char bytes[65536];
    for (int length, n = 0; n < 512 && (length = read(hosts[from].fd, bytes, sizeof bytes)) > 0; n++) {
        int to = bytes[19] - 1;
        if (length < 24 || bytes[0] != 0x45 || bytes[16] != 198 || bytes[17] != 18 || to < 0 || to >= count) continue;
        Link *link = links + from;
        if (link->down || (link->loss_ppm && rand_r(seed) % 1000000 < (int)link->loss_ppm)) continue;
        int is_free = (bytes[20] << 8 | bytes[21]) == 7480 || (bytes[22] << 8 | bytes[23]) == 7480;
        u64 due = is_free ? now() : pass(from, &hosts[from].send_clock, now(), length);
        if (!due) continue;
        if (!is_free) link->sent += length, link->sent_to_load += to == count - 1 ? length : 0;
        Packet *packet = malloc(sizeof *packet + length);
        *packet = (Packet){NULL, due + (is_free ? 0 : link->delay_ns), length, is_free};
        memcpy(packet->bytes, bytes, length);
        push(hosts + to, packet);
    }
}

static void give(int to) {
    Host *host = hosts + to;
    u64 time = now();
    for (Packet *packet; (packet = pop(host, time));) {
        if (links[to].down || packet->is_free) {
            if (!links[to].down && write(host->fd, packet->bytes, packet->length) < 0) links[to].dropped++;
            free(packet);
        } else if (!(packet->due = pass(to, &host->receive_clock, packet->due, packet->length))) free(packet);
        else *(host->first ? &host->last->next : &host->first) = packet, host->last = packet;
    }
    for (Packet *packet; (packet = host->first) && packet->due <= time; free(packet)) {
        host->first = packet->next;
        if (time - packet->due > links[to].late_max_ns) links[to].late_max_ns = time - packet->due;
        if (write(host->fd, packet->bytes, packet->length) > 0) links[to].received += packet->length;
    }
}

// Thread 0 serves the load's host, and the others share the nodes.
static void *serve(void *argument) {
    int thread = (int)(intptr_t)argument, mine[HOSTS_MAX], n = 0;
    struct pollfd fds[HOSTS_MAX];
    unsigned seed = thread;
    for (int i = 0; i < count; i++)
        if (thread == (i == count - 1 ? 0 : 1 + i % (threads - 1))) fds[n] = (struct pollfd){hosts[i].fd, POLLIN, 0}, mine[n++] = i;
    for (;;) {
        u64 next = now() + period_ns;
        poll(fds, n, 0);
        for (int i = 0; i < n; i++) if (fds[i].revents & POLLIN) take(mine[i], &seed);
        for (int i = 0; i < n; i++) give(mine[i]);
        if (now() < next) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){next / 1000000000, next % 1000000000}, NULL);
    }
    return NULL;
}

int main(int argc, char **argv) {
    if (argc != 5) return fprintf(stderr, "usage: links FILE HOSTS THREADS PERIOD_NS\n"), 2;
    count = atoi(argv[2]), threads = atoi(argv[3]), period_ns = atoi(argv[4]);
    prctl(PR_SET_PDEATHSIG, 9);
    links = mmap(NULL, count * sizeof(Link), PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
    for (int i = 0; i < count; i++) {
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
        snprintf(request.ifr_name, IFNAMSIZ, "k%d", i);
        hosts[i] = (Host){.fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK), .lock = PTHREAD_MUTEX_INITIALIZER, .heap = malloc(HEAP_MAX * sizeof(Packet *))};
        if (links == MAP_FAILED || ioctl(hosts[i].fd, TUNSETIFF, &request) < 0) return perror("links"), 2;
    }
    puts("ready"), fflush(stdout);
    pthread_t id;
    for (int thread = 1; thread < threads; thread++) pthread_create(&id, NULL, serve, (void *)(intptr_t)thread);
    serve(0);
    return 0;
}
