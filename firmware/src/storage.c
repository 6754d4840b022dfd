// littlefs replaces a file atomically, and spreads the wear. But it answers damage by going back to an older state, or
// by not mounting. So the record of spent intervals has a file system to itself: whatever befalls one, the library
// learns from the other what it has signed.
//
// The load profile has a third. Each of its 64 pages takes a block, and none may crowd out a reading.

#include "storage.h"

#include <string.h>

#include "board.h"
#include "lfs.h"

#define SPENT_BLOCKS 8
#define FIRST_PAGE_RECORD 4
// A file up to this size lives in its folder's log. A longer one costs an erase each time that it is written.
#define CACHE_BYTES 256

typedef struct {
    lfs_t lfs;
    struct lfs_config config;
    uint32_t first_block;
    bool is_mounted;
    uint8_t read_cache[CACHE_BYTES], program_cache[CACHE_BYTES], lookahead[FLASH_BLOCKS / 8];
} Volume;

static Volume spent, rest, profile;

static uint32_t block_of(const struct lfs_config *config, lfs_block_t block) {
    return ((const Volume *)config->context)->first_block + block;
}

static int on_read(const struct lfs_config *config, lfs_block_t block, lfs_off_t at, void *to, lfs_size_t length) {
    memcpy(to, flash_contents() + block_of(config, block) * FLASH_BLOCK_BYTES + at, length);
    return LFS_ERR_OK;
}

static int on_program(const struct lfs_config *config, lfs_block_t block, lfs_off_t at, const void *from,
                      lfs_size_t length) {
    return flash_program(block_of(config, block) * FLASH_BLOCK_BYTES + at, from, length) ? LFS_ERR_OK : LFS_ERR_IO;
}

static int on_erase(const struct lfs_config *config, lfs_block_t block) {
    return flash_erase(block_of(config, block)) ? LFS_ERR_OK : LFS_ERR_IO;
}

static int on_sync(const struct lfs_config *config) {
    (void)config;
    return LFS_ERR_OK;
}

static void start(Volume *volume, uint32_t first_block, uint32_t blocks) {
    volume->first_block = first_block;
    volume->is_mounted = false;
    volume->config = (struct lfs_config){
        .context = volume,
        .read = on_read,
        .prog = on_program,
        .erase = on_erase,
        .sync = on_sync,
        .read_size = 1,
        .prog_size = 16,
        .block_size = FLASH_BLOCK_BYTES,
        .block_count = blocks,
        .block_cycles = 100,
        .cache_size = CACHE_BYTES,
        .lookahead_size = sizeof volume->lookahead,
        .read_buffer = volume->read_cache,
        .prog_buffer = volume->program_cache,
        .lookahead_buffer = volume->lookahead,
    };
}

// Reads the record into `to`, or if that is null writes `from`. Returns its whole length, or littlefs's error.
static int32_t transfer(Volume *volume, uint8_t record, uint8_t *to, const uint8_t *from, size_t length) {
    lfs_t *lfs = &volume->lfs;
    int error = volume->is_mounted ? LFS_ERR_OK : lfs_mount(lfs, &volume->config);
    if (error) return error == LFS_ERR_IO ? error : LFS_ERR_CORRUPT;

    const char name[] = {'0' + record / 100, '0' + record / 10 % 10, '0' + record % 10, 0};
    uint8_t cache[CACHE_BYTES];
    struct lfs_file_config file_config = {.buffer = cache};
    lfs_file_t file;
    int flags = to ? LFS_O_RDONLY : LFS_O_WRONLY | LFS_O_CREAT | LFS_O_TRUNC;
    int32_t result = lfs_file_opencfg(lfs, &file, name, flags, &file_config);
    if (result == LFS_ERR_OK) {
        result = to ? lfs_file_read(lfs, &file, to, length) : lfs_file_write(lfs, &file, from, length);
        if (result >= 0) result = lfs_file_size(lfs, &file);
        // Closing is what commits a write, unless that has failed.
        error = lfs_file_close(lfs, &file);
        if (error) result = error;
    }
    // After a failure, what littlefs remembers of the flash may be wrong.
    volume->is_mounted = result >= 0 || result == LFS_ERR_NOENT;
    return result;
}

static Volume *volume_of(uint8_t record) {
    if (BILLING && record >= FIRST_PAGE_RECORD) return &profile;
    return record == GRIDSUM_RECORD_SPENT ? &spent : &rest;
}

static int32_t read_record(void *context, uint8_t record, uint8_t *buffer, size_t capacity) {
    (void)context;
    int32_t length = transfer(volume_of(record), record, buffer, NULL, capacity);
    if (length == LFS_ERR_NOENT) return GRIDSUM_RECORD_MISSING;
    if (length == LFS_ERR_IO) return GRIDSUM_RECORD_FAILED;
    return length < 0 ? 0 : length;
}

static bool write_record(void *context, uint8_t record, const uint8_t *bytes, size_t length) {
    (void)context;
    Volume *volume = volume_of(record);
    int32_t result = transfer(volume, record, NULL, bytes, length);
    // A new chip, or damage. Each is started afresh by itself, and only when there is something to put in it.
    if (result == LFS_ERR_CORRUPT && lfs_format(&volume->lfs, &volume->config) == LFS_ERR_OK) {
        result = transfer(volume, record, NULL, bytes, length);
    }
    return result >= 0;
}

GridsumStorage storage_start(void) {
    start(&spent, 0, SPENT_BLOCKS);
    start(&rest, SPENT_BLOCKS, FLASH_BLOCKS - SPENT_BLOCKS);
    if (BILLING) start(&profile, FLASH_BLOCKS, PROFILE_BLOCKS);
    return (GridsumStorage){.read = read_record, .write = write_record};
}

// littlefs's own CRC looks up a table by the bytes of a record, which hold readings.
uint32_t lfs_crc(uint32_t crc, const void *buffer, size_t size) {
    for (const uint8_t *byte = buffer; size > 0; size--) {
        crc ^= *byte++;
#pragma GCC unroll 8
        for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1) * 0xedb88320;
    }
    return crc;
}
