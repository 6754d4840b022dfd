# The reference firmware, for QEMU's mps2-an386. `scripts/firmware` runs this, and says where things are:
#   LIBRARY    libgridsum_meter_c.a, built for the CPU
#   LITTLEFS   littlefs's sources
#   OUT        the folder for what is built
#   BILLING    1 if the library can make statements
#   POLLED     1 if a head-end carries everything
CPU ?= cortex-m4
BILLING ?= 0
POLLED ?= 0
IMAGE ?= $(CPU)
STACK_BYTES = 18432

# The flash and the RAM are the most that the firmware may have, so outgrowing them fails the link.
# picolibc counts 2 KB of RAM for a stack that is not used.
LAYOUT = __flash=0 __flash_size=256K __stack=0x20000000+$(STACK_BYTES) \
         __ram=0x20000000+$(STACK_BYTES) __ram_size=96K+2K-$(STACK_BYTES)
CFLAGS = -std=c11 -g -Wall -Wextra -Werror -Isrc -I../crates/edge/meter-c/include -isystem $(LITTLEFS) \
         -DLFS_NO_MALLOC -DLFS_NO_ASSERT -DLFS_NO_DEBUG -DLFS_NO_WARN -DLFS_NO_ERROR -Wno-unused-function \
         -Wno-unused-variable -Wno-unused-parameter -Wno-unused-but-set-variable -Wno-maybe-uninitialized
# C's own routines for clearing memory are shorter than those that come with the library, so they are linked first.
# libgcc must not be: with its arithmetic, a report's branches depend on the secrets.
SMALLER_cortex-m0 = -Wl,-u,__aeabi_memclr,-u,__aeabi_memset,-u,memset -lc
FILE_SYSTEM = src/storage.c $(LITTLEFS)/lfs.c
HEADERS = $(wildcard src/*.h) ../crates/edge/meter-c/include/gridsum.h Makefile

$(OUT)/$(IMAGE).elf: src/main.c src/board.c $(FILE_SYSTEM) $(LIBRARY) $(HEADERS)
	arm-none-eabi-gcc -mcpu=$(CPU) -mthumb -Os -ffunction-sections -fdata-sections $(CFLAGS) -DBILLING=$(BILLING) -DPOLLED=$(POLLED) \
	    --specs=picolibc.specs --crt0=minimal -Wl,--gc-sections,-z,noexecstack $(LAYOUT:%=-Wl,--defsym=%) \
	    $(filter %.c,$^) $(SMALLER_$(CPU)) $(filter %.a,$^) -o $@

$(OUT)/wear: tests/wear.c $(FILE_SYSTEM) $(HEADERS)
	$(CC) -O2 $(CFLAGS) -DBILLING=1 $(filter %.c,$^) -o $@

# QEMU 9 raised the oldest version of plugins that it takes. The calls that this one makes are the same.
$(OUT)/trace.so: tests/trace.c Makefile
	$(CC) -O2 $(CFLAGS) -shared -fPIC $< -o $@ \
	    -DPLUGIN_VERSION=$(if $(shell qemu-system-arm --version | grep 'version [0-8]\.'),1,2)
