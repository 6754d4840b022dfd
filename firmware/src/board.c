// QEMU's mps2-an386. It has no modem, calendar clock, metrology or data flash, so bridge.py plays them at the other end
// of a serial line. Each request is `kind: u8 || length: u16 || payload`, and each reply `length: u16 || payload`.

#include "board.h"

#include <string.h>

typedef volatile struct {
    uint32_t data, state, control, interrupts, divisor;
} Uart;
typedef volatile struct {
    uint32_t control, value, reload;
} Timer;

#define UART ((Uart *)0x40004000)
#define TIMER ((Timer *)0x40000000)
#define NVIC_ENABLE (*(volatile uint32_t *)0xe000e100)
#define NVIC_UNPEND (*(volatile uint32_t *)0xe000e280)
#define RESET_CONTROL (*(volatile uint32_t *)0xe000ed0c)
// The emulator maps a file here.
#define FACTORY 0x21000000
#define FLASH 0x21010000
#define MAILBOX ((volatile uint8_t *)0x21f00000)
// The stack is at the bottom of RAM, so that an overflow faults and spoils nothing.
#define STACK_BOTTOM ((volatile uint32_t *)0x20000000)
#define STACK_PAINT 0x5741434bu

enum { UART_TX = 1, UART_RX = 2, UART_RX_INTERRUPT = 8, UART_RX_IRQ = 1 };

extern uint32_t __stack[];

// Since `log_begin`, and not counting waits for the serial line.
static uint32_t instructions;

static void count_resume(void) {
    TIMER->value = UINT32_MAX;
    TIMER->control = 1;
}

// With `-icount shift=7` an instruction takes 128 ns, and a tick takes 40. So rounding gives the exact count.
static void count_pause(void) {
    uint32_t ticks = UINT32_MAX - TIMER->value;
    TIMER->control = 0;
    instructions += ((uint64_t)ticks * 40 + 64) / 128;
}

// A request, and then its reply, is in the mailbox. The emulator changes threads for each byte on the serial line, so
// that only says when one is there.
static volatile uint8_t *cursor;

static void put(const void *bytes, size_t length) {
    for (const uint8_t *byte = bytes; length > 0; length--) *cursor++ = *byte++;
}

static uint8_t get(void) { return *cursor++; }

// `tests/trace.c` knows it by its name.
static __attribute__((noinline)) void await_reply(void) {
    while (UART->state & UART_TX) {}
    UART->data = 0;
    while (!(UART->state & UART_RX)) {
        __asm__ volatile("wfi");
        UART->interrupts = UART_RX;
        NVIC_UNPEND = UART_RX_IRQ;
    }
    (void)UART->data;
}

static void request(char kind, size_t length) {
    count_pause();
    cursor = MAILBOX;
    put((uint8_t[]){kind, length, length >> 8}, 3);
}

// Returns the reply's length, or 0 if it does not fit.
static size_t reply(void *buffer, size_t capacity) {
    await_reply();
    cursor = MAILBOX;
    size_t length = get();
    length |= get() << 8;
    for (size_t i = 0; i < length; i++) {
        uint8_t byte = get();
        if (i < capacity) ((uint8_t *)buffer)[i] = byte;
    }
    count_resume();
    return length <= capacity ? length : 0;
}

static size_t ask(char kind, const void *payload, size_t length, void *buffer, size_t capacity) {
    request(kind, length);
    put(payload, length);
    return reply(buffer, capacity);
}

void board_start(void) {
    volatile uint32_t *in_use;
    __asm__ volatile("mov %0, sp" : "=r"(in_use));
    for (volatile uint32_t *word = STACK_BOTTOM; word < in_use; word++) *word = STACK_PAINT;
    // The interrupt is never taken. It only ends a `wfi`.
    __asm__ volatile("cpsid i");
    NVIC_ENABLE = UART_RX_IRQ;
    UART->divisor = 16;
    UART->control = UART_TX | UART_RX | UART_RX_INTERRUPT;
    TIMER->reload = UINT32_MAX;
}

void board_reset(void) {
    RESET_CONTROL = 0x05fa0004;
    for (;;) {}
}

// picolibc's name for the handler.
void arm_hardfault_isr(void) { board_reset(); }

const Factory *board_factory(void) { return (const Factory *)FACTORY; }

uint64_t board_now_ms(void) {
    uint64_t now_ms = 0;
    ask('T', NULL, 0, &now_ms, sizeof now_ms);
    return now_ms;
}

uint64_t board_uptime_ms(void) {
    uint64_t uptime_ms = 0;
    ask('U', NULL, 0, &uptime_ms, sizeof uptime_ms);
    return uptime_ms;
}

void board_entropy(uint8_t (*entropy)[32]) { ask('N', NULL, 0, entropy, sizeof *entropy); }

void board_registers(uint64_t *import_wh, uint64_t *export_wh) {
    uint64_t registers[2] = {0};
    ask('R', NULL, 0, registers, sizeof registers);
    *import_wh = registers[0];
    *export_wh = registers[1];
}

bool board_was_switched_off(void) {
    uint8_t answer = 0;
    ask('O', NULL, 0, &answer, sizeof answer);
    return answer != 0;
}

void network_send(const GridsumTransmit *transmit) {
    size_t host_bytes = strlen(transmit->to.host) + 1;
    request('S', sizeof transmit->to.port + host_bytes + transmit->datagram.length);
    put(&transmit->to.port, sizeof transmit->to.port);
    put(transmit->to.host, host_bytes);
    put(transmit->datagram.bytes, transmit->datagram.length);
    reply(NULL, 0);
}

size_t network_receive(uint8_t *buffer, size_t capacity, uint64_t timeout_ms) {
    return ask('W', &timeout_ms, sizeof timeout_ms, buffer, capacity);
}

const uint8_t *flash_contents(void) { return (const uint8_t *)FLASH; }

bool flash_program(uint32_t address, const void *bytes, size_t length) {
    uint8_t done = 0;
    request('P', sizeof address + length);
    put(&address, sizeof address);
    put(bytes, length);
    return reply(&done, 1) && done;
}

bool flash_erase(uint32_t block) {
    uint8_t done = 0;
    return ask('E', &block, sizeof block, &done, 1) && done;
}

void log_begin(void) {
    instructions = 0;
    count_resume();
}

GridsumStatus log_call(Call call, GridsumStatus status) {
    count_pause();
    uint32_t counted = instructions;
    volatile uint32_t *deepest = STACK_BOTTOM;
    while (*deepest == STACK_PAINT) deepest++;
    uint32_t entry[] = {call, status, counted, (__stack - deepest) * sizeof *deepest, gridsum_memory_peak()};
    ask('C', entry, sizeof entry, NULL, 0);
    return status;
}

void log_event(const GridsumEvent *event, GridsumBytes receipt) {
    request('V', sizeof event->kind + sizeof event->number + receipt.length);
    put(&event->kind, sizeof event->kind);
    put(&event->number, sizeof event->number);
    put(receipt.bytes, receipt.length);
    reply(NULL, 0);
}

#ifdef __ARM_ARCH_6M__
/* Rust's own takes 1.3 KB of flash, and the meter moves little. */
void __aeabi_memmove(volatile uint8_t *to, const uint8_t *from, size_t length) {
    for (size_t done = 0; done < length; done++) {
        size_t at = (uintptr_t)to < (uintptr_t)from ? done : length - 1 - done;
        to[at] = from[at];
    }
}
void __aeabi_memmove4(volatile uint8_t *, const uint8_t *, size_t) __attribute__((alias("__aeabi_memmove")));
void __aeabi_memmove8(volatile uint8_t *, const uint8_t *, size_t) __attribute__((alias("__aeabi_memmove")));
#endif
