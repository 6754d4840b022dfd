// All that the firmware asks of its hardware. A port replaces board.c, and keeps main.c and storage.c.
#ifndef BOARD_H
#define BOARD_H

#include "gridsum.h"

#define FLASH_BLOCK_BYTES 4096
#define FLASH_BLOCKS 64
// A meter that bills has these too, after the others.
#define PROFILE_BLOCKS 96

// Written once, when the meter is made, and never readable from outside.
typedef struct {
    uint64_t meter;
    uint8_t secret[32];
    uint32_t sample_period_ms;
    uint32_t committee_bytes;
    uint16_t gateway_port;  // 0 if there is no gateway.
    uint8_t meter_class;
    char gateway_host[253];
    uint8_t committee[];
} Factory;

// The calls that are logged, each with its status.
typedef enum { CALL_INIT, CALL_FORMAT, CALL_OPEN, CALL_SAMPLE, CALL_TRANSMIT, CALL_DATAGRAM } Call;

void board_start(void);
_Noreturn void board_reset(void);
const Factory *board_factory(void);
uint64_t board_now_ms(void);
// From a tick counter. Setting the clock must not move it.
uint64_t board_uptime_ms(void);
void board_entropy(uint8_t (*entropy)[32]);
void board_registers(uint64_t *import_wh, uint64_t *export_wh);
// Whether the home's supply is off, or has been at any moment since the last call.
bool board_was_switched_off(void);

void network_send(const GridsumTransmit *transmit);
// Waits for a datagram, and returns its length, or 0 after `timeout_ms` by the tick counter. A longer one than fits is dropped.
size_t network_receive(uint8_t *buffer, size_t capacity, uint64_t timeout_ms);

// NOR flash: programming only clears bits, and erasing sets all of a block's.
const uint8_t *flash_contents(void);
bool flash_program(uint32_t address, const void *bytes, size_t length);
bool flash_erase(uint32_t block);

// Nothing that is logged tells of a reading.
void log_begin(void);
GridsumStatus log_call(Call call, GridsumStatus status);
void log_event(const GridsumEvent *event, GridsumBytes receipt);

#endif
