// A meter's whole part in gridsum: one loop, one UDP socket and no operating system.

#include "board.h"
#include "gridsum.h"
#include "storage.h"

// A ceremony makes no longer handover, unless every operator allows it.
#define HANDOVER_BYTES_MAX GRIDSUM_HANDOVER_BYTES_USUAL

#define LOGGED(call, expression) (log_begin(), log_call(call, expression))

static uint8_t memory[GRIDSUM_MEMORY_BASE_BYTES + GRIDSUM_MEMORY_PER_HANDOVER_BYTE * HANDOVER_BYTES_MAX +
                      GRIDSUM_MEMORY_BILLING_BYTES * BILLING];

// With POLLED, the socket stands for a DLMS server: this byte reads the requests, and anything else is the answers.
#define GET 0xc0

// How often the clock is read while it has not settled.
#define UNSETTLED_MS 1000

static uint8_t datagram[POLLED ? GRIDSUM_MAILBOX_BYTES_MIN : GRIDSUM_DATAGRAM_BYTES_MAX];

static GridsumTime read_clock(void) {
    static GridsumClock clock;
    GridsumTime time = {0};
    gridsum_clock_read(&clock, board_now_ms(), board_uptime_ms(), &time);
    return time;
}

// Formatting gives up every interval until the time that it is told, for good.
static uint64_t wait_for_settled_clock(void) {
    GridsumTime time;
    while (!(time = read_clock()).is_settled) network_receive(datagram, sizeof datagram, UNSETTLED_MS);
    return time.now_ms;
}

static GridsumMeter *open_meter(const Factory *factory) {
    GridsumAddress gateway = {factory->gateway_host, factory->gateway_port};
    GridsumConfig config = {
        .meter = factory->meter,
        .meter_class = factory->meter_class,
        .secret = &factory->secret,
        .committee = factory->committee,
        .committee_bytes = factory->committee_bytes,
        .handover_bytes_max = HANDOVER_BYTES_MAX,
        .gateways = &gateway,
        .gateway_count = gateway.port != 0,
        // Statements go through the gateway.
        .bills = BILLING && gateway.port != 0,
        .storage = storage_start(),
    };
    uint8_t entropy[32];
    board_entropy(&entropy);
    GridsumMeter *meter = NULL;
    GridsumStatus status = LOGGED(CALL_OPEN, gridsum_open(&config, &entropy, &meter));
    // A new meter cannot be told from one whose flash was wiped, so both give up every interval until now.
    if (status == GRIDSUM_STATUS_BLANK || status == GRIDSUM_STATUS_DAMAGED) {
        uint64_t now_ms = wait_for_settled_clock();
        LOGGED(CALL_FORMAT, gridsum_format(&config, now_ms));
        LOGGED(CALL_OPEN, gridsum_open(&config, &entropy, &meter));
    }
    return meter;
}

static void take_sample(GridsumMeter *meter, uint64_t now_ms) {
    GridsumSample sample = {.at_ms = now_ms, .uptime_ms = board_uptime_ms()};
    board_registers(&sample.import_wh, &sample.export_wh);
    // If the supply is still off after this sample, the next call says so too.
    if (board_was_switched_off()) gridsum_interrupt(meter, now_ms);
    LOGGED(CALL_SAMPLE, gridsum_sample(meter, now_ms, &sample));
}

// Returns when to come back.
static uint64_t send_what_is_due(GridsumMeter *meter) {
    for (;;) {
        GridsumTransmit transmit;
        uint64_t now_ms = read_clock().now_ms, due_ms = UINT64_MAX;
        GridsumStatus status = LOGGED(CALL_TRANSMIT, gridsum_poll_transmit(meter, now_ms, &transmit));
        if (status != GRIDSUM_STATUS_OK) {
            // After an error the next sample is soon enough.
            if (status == GRIDSUM_STATUS_NOTHING) gridsum_poll_timeout(meter, &due_ms);
            return due_ms;
        }
        network_send(&transmit);
    }
}

static void log_events(GridsumMeter *meter) {
    for (GridsumEvent event; gridsum_poll_event(meter, &event) == GRIDSUM_STATUS_OK;) {
        GridsumBytes receipt = {0};
        if (event.kind <= GRIDSUM_EVENT_KIND_INVALID) gridsum_receipt(meter, &receipt);
        log_event(&event, receipt);
    }
}

// Waits for a datagram until `until_ms`. If the clock steps back meanwhile, that is far off, so it waits one period at most.
static void receive(GridsumMeter *meter, uint64_t until_ms, uint64_t period_ms) {
    GridsumTime time = read_clock();
    uint64_t timeout_ms = until_ms > time.now_ms ? until_ms - time.now_ms : 0;
    uint64_t longest_ms = time.is_settled ? period_ms : UNSETTLED_MS;
    size_t length = network_receive(datagram, sizeof datagram, timeout_ms < longest_ms ? timeout_ms : longest_ms);
    if (length == 0) return;
    uint64_t now_ms = read_clock().now_ms, uptime_ms = board_uptime_ms();
    if (!POLLED) {
        LOGGED(CALL_DATAGRAM, gridsum_handle_datagram(meter, now_ms, uptime_ms, datagram, length));
    } else if (datagram[0] != GET) {
        LOGGED(CALL_DATAGRAM, gridsum_mailbox_write(meter, now_ms, uptime_ms, datagram, length));
    } else {
        GridsumTransmit reply = {.to.host = "head-end", .datagram.bytes = datagram};
        size_t *filled = &reply.datagram.length;
        LOGGED(CALL_TRANSMIT, gridsum_mailbox_read(meter, now_ms, uptime_ms, datagram, sizeof datagram, filled));
        network_send(&reply);
    }
}

void gridsum_fatal(void) { board_reset(); }

int main(void) {
    board_start();
    const Factory *factory = board_factory();
    LOGGED(CALL_INIT, gridsum_init(memory, sizeof memory));
    GridsumMeter *meter = open_meter(factory);
    if (!meter) board_reset();

    // Samples are taken at whole multiples of the period, so that one falls on each close.
    for (uint64_t period_ms = factory->sample_period_ms, sampled = UINT64_MAX;;) {
        uint64_t now_ms = read_clock().now_ms, slot = now_ms / period_ms;
        if (slot != sampled) take_sample(meter, now_ms);
        sampled = slot;
        uint64_t due_ms = POLLED ? UINT64_MAX : send_what_is_due(meter), next_sample_ms = (slot + 1) * period_ms;
        log_events(meter);
        receive(meter, due_ms < next_sample_ms ? due_ms : next_sample_ms, period_ms);
    }
}
