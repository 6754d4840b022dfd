// Counts each block's erases over 20 years, by running storage.c and littlefs on this machine.
//
// Each interval writes the outbox and the spent intervals at its close, and the outbox again with the receipt. The
// lengths are those that the library writes: see `Outbox` in crates/edge/meter/src/report/outbox.rs.

#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "board.h"
#include "storage.h"

#define INTERVALS_A_DAY 96
#define DAYS (20 * 365 + 5)
#define OUTBOX 0
#define EPOCHS 2
#define EPOCHS_BYTES 4400
// With all eight runs of spent intervals, which a meter has after its seventh gap.
#define SPENT_BYTES (21 + 8 * 16)
#define OUTBOX_BYTES(readings) (SPENT_BYTES + 45 + 25 * (readings))
// See crates/edge/meter/src/billing/profile.rs.
#define FIRST_PAGE 4
#define PAGES 64
#define PAGE_POINTS 104
#define EMPTY_PAGE_BYTES 72

static uint8_t flash[(FLASH_BLOCKS + PROFILE_BLOCKS) * FLASH_BLOCK_BYTES];
static unsigned long erases[FLASH_BLOCKS + PROFILE_BLOCKS];

const uint8_t *flash_contents(void) { return flash; }

bool flash_program(uint32_t address, const void *bytes, size_t length) {
    for (size_t i = 0; i < length; i++) flash[address + i] &= ((const uint8_t *)bytes)[i];
    return true;
}

bool flash_erase(uint32_t block) {
    memset(flash + block * FLASH_BLOCK_BYTES, 0xff, FLASH_BLOCK_BYTES);
    erases[block]++;
    return true;
}

static void store(GridsumStorage storage, uint8_t record, size_t length) {
    static uint8_t bytes[EPOCHS_BYTES];
    for (size_t i = 0; i < 16; i++) bytes[length - 1 - i] = rand();
    if (!storage.write(NULL, record, bytes, length)) abort();
}

static void print_erases(int first, int blocks) {
    unsigned long total = 0, most = 0;
    for (int block = first; block < first + blocks; block++) {
        total += erases[block];
        if (erases[block] > most) most = erases[block];
    }
    printf("%7lu erases in all, %6lu of the most worn block\n", total, most);
}

// A meter that reboots and changes epoch every 30 days, and has no network on some of each year's days.
static void live(int days_offline) {
    memset(flash, 0xff, sizeof flash);
    memset(erases, 0, sizeof erases);
    GridsumStorage storage;
    int waiting = 0;
    for (int day = 0; day < DAYS; day++) {
        if (day % 30 == 0) store(storage = storage_start(), EPOCHS, EPOCHS_BYTES);
        for (int interval = 0; interval < INTERVALS_A_DAY; interval++) {
            if (waiting < 32) waiting++;
            store(storage, OUTBOX, OUTBOX_BYTES(waiting));
            store(storage, GRIDSUM_RECORD_SPENT, SPENT_BYTES);
            for (; day % 365 >= days_offline && waiting > 0; waiting--) store(storage, OUTBOX, OUTBOX_BYTES(waiting));
        }
    }
    printf("offline %3d days a year: ", days_offline);
    print_erases(0, FLASH_BLOCKS);
}

// The newest page grows by four bytes in each interval, and each month the others are emptied.
static void bill(void) {
    memset(flash, 0xff, sizeof flash);
    GridsumStorage storage = storage_start();
    for (int interval = 0, page = 0, emptied = 0; interval < DAYS * INTERVALS_A_DAY; interval++) {
        page = interval / PAGE_POINTS;
        store(storage, FIRST_PAGE + page % PAGES, 512 - 4 * (PAGE_POINTS - 1 - interval % PAGE_POINTS));
        if (interval % (30 * INTERVALS_A_DAY) != 0) continue;
        for (; emptied < page; emptied++) store(storage, FIRST_PAGE + emptied % PAGES, EMPTY_PAGE_BYTES);
    }
    printf("the load profile:        ");
    print_erases(FLASH_BLOCKS, PROFILE_BLOCKS);
}

int main(void) {
    live(0);
    live(30);
    live(365);
    bill();
}
