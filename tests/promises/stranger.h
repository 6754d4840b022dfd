/* A stranger who sees what meters send, holds no key, and is nearer to the servers than they are. It is part of the switch.
 *
 * It sends from an address of its own, at which nobody listens. Neither that nor the answers are in the capture. */
enum { PEERS = 6 };
enum { STRANGER = 54, CLIENTS = 100, VICTIM_EVERY = 32, SEEN = 1024, DATAGRAM_MAX = 1500, FORGERIES_A_TURN = 16 };
/* Where the meter and the nonce lie in a report. */
enum { METER_AT = 5, NONCE_AT = 22, REPORT_HEAD = 38 };

struct datagram {
    uint32_t length, report_at;
    uint8_t bytes[DATAGRAM_MAX];
};

static int copies[HOSTS], forgeries_a_second[HOSTS];
static double forged_until[HOSTS];
static struct datagram seen[SEEN];
static long seen_count, strays;

static void send_as_stranger(struct datagram *it, int to, int times) {
    uint8_t *ip = it->bytes;
    uint32_t sum = 0;
    ip[15] = STRANGER, ip[19] = to, ip[10] = ip[11] = ip[26] = ip[27] = 0;
    for (int at = 0; at < 20; at += 2) sum += ip[at] << 8 | ip[at + 1];
    while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
    ip[10] = ~sum >> 8, ip[11] = ~sum;
    while (times--) strays += write(device[to], ip, it->length) > 0;
}

/* Each datagram of a meter is overtaken by one copy. Those of one meter in 32 are overtaken by many. */
static void overhear(const uint8_t *ip, uint32_t length) {
    if (ip[0] != 0x45 || ip[9] != 17 || ip[15] != CLIENTS || length > DATAGRAM_MAX) return;
    struct datagram it = {length};
    memcpy(it.bytes, ip, length);
    uint32_t at = 32 + (it.bytes[28] & 15);
    while (at < length && ip[at] != 0xff) at += 1 + (ip[at] & 15);
    const uint8_t *payload = ip + ++at;
    int kind = at + 30 < length ? payload[1] : -1;
    if (kind == 0) it.report_at = at + 14;
    if (kind == 2) it.report_at = at + 4 + 8 * payload[3];
    if (kind == 11) it.report_at = at + 14 + 4 * PEERS;
    if (it.report_at + REPORT_HEAD > length) it.report_at = 0;
    uint32_t meter_at = it.report_at ? it.report_at + METER_AT : kind == 1 || kind == 7 ? at + 22 : 0;
    int to = ip[19], is_victim = meter_at && ip[meter_at] % VICTIM_EVERY == 0;
    if (it.report_at && kind != 2) seen[seen_count++ % SEEN] = it;
    if (copies[to]) send_as_stranger(&it, to, is_victim ? copies[to] : 1);
}

/* A forgery is a report that was seen lately, with another nonce. Returns whether any host is being flooded. */
static int forge(double time) {
    int is_flooding = 0;
    for (int to = 0; to < HOSTS; to++) {
        if (!forgeries_a_second[to] || !seen_count) forged_until[to] = time;
        is_flooding |= forgeries_a_second[to] > 0;
        for (int turn = 0; turn < FORGERIES_A_TURN && forged_until[to] < time; turn++) {
            struct datagram it = seen[random() % (seen_count < SEEN ? seen_count : SEEN)];
            memcpy(it.bytes + it.report_at + NONCE_AT, &strays, sizeof strays);
            send_as_stranger(&it, to, 1);
            forged_until[to] += 1.0 / forgeries_a_second[to];
        }
    }
    return is_flooding;
}
