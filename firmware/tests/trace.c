// A plugin for QEMU: `-plugin trace.so,out=FILE`. For each call that the firmware logs, it writes a line with a hash of
// every branch that was taken, and a hash of every address that was read or written.

#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>

// What is needed of qemu-plugin.h, which Debian does not ship. The Makefile gives the version that this QEMU takes.
int qemu_plugin_version = PLUGIN_VERSION;
enum { NO_REGISTERS = 0, READS_AND_WRITES = 3 };
void qemu_plugin_register_vcpu_tb_trans_cb(uint64_t id, void (*)(uint64_t id, void *block));
void qemu_plugin_register_vcpu_tb_exec_cb(void *block, void (*)(unsigned cpu, void *data), int flags, void *data);
void qemu_plugin_register_vcpu_mem_cb(void *instruction, void (*)(unsigned cpu, uint32_t info, uint64_t address, void *data),
                                      int flags, int accesses, void *data);
size_t qemu_plugin_tb_n_insns(const void *block);
void *qemu_plugin_tb_get_insn(const void *block, size_t index);
uint64_t qemu_plugin_insn_vaddr(const void *instruction);
size_t qemu_plugin_insn_size(const void *instruction);
const char *qemu_plugin_insn_symbol(const void *instruction);

static FILE *out;
static bool is_in_call;
static uint64_t branches, addresses, next_address;

static uint64_t mix(uint64_t hash, uint64_t value) {
    hash = (hash ^ value) * 0x9e3779b97f4a7c15;
    return hash << 29 | hash >> 35;
}

static void begin_call(unsigned cpu, void *data) {
    is_in_call = true;
    branches = addresses = next_address = 0;
}

static void end_call(unsigned cpu, void *data) {
    if (is_in_call) fprintf(out, "%016llx %016llx\n", (unsigned long long)branches, (unsigned long long)addresses);
    is_in_call = false;
}

// QEMU may cut straight code into blocks anywhere, so a block counts only if it does not follow the last.
static void enter_block(unsigned cpu, void *span) {
    uint64_t start = (uintptr_t)span >> 32;
    if (start != next_address) branches = mix(branches, next_address << 32 | start);
    next_address = (uint32_t)(uintptr_t)span;
}

static void access_memory(unsigned cpu, uint32_t info, uint64_t address, void *data) { addresses = mix(addresses, address); }

static bool is_in(const void *instruction, const char *function) {
    const char *symbol = qemu_plugin_insn_symbol(instruction);
    return symbol && strcmp(symbol, function) == 0;
}

static void translate(uint64_t id, void *block) {
    size_t count = qemu_plugin_tb_n_insns(block);
    void *first = qemu_plugin_tb_get_insn(block, 0), *last = qemu_plugin_tb_get_insn(block, count - 1);
    if (is_in(first, "log_begin") || is_in(first, "log_call")) {
        qemu_plugin_register_vcpu_tb_exec_cb(block, is_in(first, "log_begin") ? begin_call : end_call, NO_REGISTERS, NULL);
        return;
    }
    // This waits for the serial line, for as long as the host takes.
    if (is_in(first, "await_reply")) return;
    uint64_t span = qemu_plugin_insn_vaddr(first) << 32 | (qemu_plugin_insn_vaddr(last) + qemu_plugin_insn_size(last));
    qemu_plugin_register_vcpu_tb_exec_cb(block, enter_block, NO_REGISTERS, (void *)(uintptr_t)span);
    for (size_t index = 0; index < count; index++)
        qemu_plugin_register_vcpu_mem_cb(qemu_plugin_tb_get_insn(block, index), access_memory, NO_REGISTERS, READS_AND_WRITES, NULL);
}

int qemu_plugin_install(uint64_t id, const void *info, int count, char **arguments) {
    if (count != 1 || strncmp(arguments[0], "out=", 4) != 0 || !(out = fopen(arguments[0] + 4, "w"))) return 1;
    setvbuf(out, NULL, _IOLBF, 0);
    qemu_plugin_register_vcpu_tb_trans_cb(id, translate);
    return 0;
}
