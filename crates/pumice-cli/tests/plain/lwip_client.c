// Connects lwIP on the TUN device lwip0 to the service, and joins it to standard input and output.
// With --delay, it delays the first two segments that it receives.
// It is C because lwIP's structures depend on the options that the installed library was built with.

#include <lwip/api.h>
#include <lwip/netif.h>
#include <lwip/tcpip.h>

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <unistd.h>

#define REQUIRE(condition) ((condition) ? (void)0 : (fputs("failed: " #condition "\n", stderr), exit(1)))

static int device;
static struct netif interface;

static err_t write_packet(struct netif *netif, struct pbuf *packet, const ip4_addr_t *next_hop) {
    (void)netif, (void)next_hop;
    char bytes[1500];
    return write(device, bytes, pbuf_copy_partial(packet, bytes, sizeof bytes, 0)) > 0 ? ERR_OK : ERR_IF;
}

static err_t configure_interface(struct netif *netif) {
    netif->output = write_packet;
    netif->mtu = 1500;
    return ERR_OK;
}

static struct pbuf *read_packet(void) {
    char bytes[1500];
    ssize_t length;
    // The host also sends IPv6 router solicitations.
    do {
        REQUIRE((length = read(device, bytes, sizeof bytes)) > 0);
    } while (bytes[0] != 0x45);
    struct pbuf *packet = pbuf_alloc(PBUF_RAW, length, PBUF_RAM);
    REQUIRE(packet && pbuf_take(packet, bytes, length) == ERR_OK);
    return packet;
}

static void deliver_packet(struct pbuf *packet) {
    REQUIRE(tcpip_input(packet, &interface) == ERR_OK);
}

// Acts as a link on which two segments are in flight at once, and a SYN-ACK follows the second.
static void delay_two_packets(void) {
    enum { TCP_FLAGS_OFFSET = 33, SYN_FLAG = 2 };
    struct pbuf *first = read_packet(), *second = read_packet(), *syn_ack;
    deliver_packet(first);
    while (syn_ack = read_packet(), !(pbuf_get_at(syn_ack, TCP_FLAGS_OFFSET) & SYN_FLAG)) {
        pbuf_free(syn_ack);
    }
    deliver_packet(second);
    deliver_packet(syn_ack);
}

static void *read_packets(void *delay_option) {
    if (delay_option) {
        delay_two_packets();
    }
    for (;;) {
        deliver_packet(read_packet());
    }
    return NULL;
}

static void *print_received(void *connection) {
    struct pbuf *chain;
    while (netconn_recv_tcp_pbuf(connection, &chain) == ERR_OK) {
        for (struct pbuf *part = chain; part; part = part->next) {
            REQUIRE(write(STDOUT_FILENO, part->payload, part->len) == part->len);
        }
        pbuf_free(chain);
    }
    exit(1);
}

int main(int argument_count, char **arguments) {
    struct ifreq request = {.ifr_name = "lwip0", .ifr_flags = IFF_TUN | IFF_NO_PI};
    device = open("/dev/net/tun", O_RDWR);
    REQUIRE(device >= 0 && ioctl(device, TUNSETIFF, &request) == 0);

    ip4_addr_t address;
    ip_addr_t service;
    REQUIRE(ip4addr_aton("10.9.2.2", &address) && ipaddr_aton("192.0.2.1", &service));
    tcpip_init(NULL, NULL);
    LOCK_TCPIP_CORE();
    netif_add(&interface, &address, NULL, NULL, NULL, configure_interface, tcpip_input);
    netif_set_default(&interface);
    netif_set_link_up(&interface);
    netif_set_up(&interface);
    UNLOCK_TCPIP_CORE();

    pthread_t thread;
    REQUIRE(pthread_create(&thread, NULL, read_packets, argument_count > 1 ? arguments[1] : NULL) == 0);
    struct netconn *connection = netconn_new(NETCONN_TCP);
    REQUIRE(netconn_connect(connection, &service, 80) == ERR_OK);
    REQUIRE(pthread_create(&thread, NULL, print_received, connection) == 0);
    char bytes[4096];
    for (ssize_t length; (length = read(STDIN_FILENO, bytes, sizeof bytes)) > 0;) {
        REQUIRE(netconn_write(connection, bytes, length, NETCONN_COPY) == ERR_OK);
    }
}
