// gridsum's meter, for firmware. docs/porting.md is the guide.
//
// These rules hold for every function:
// - Calls must not overlap: use one thread or one lock, and make none from an interrupt or a callback.
// - A pointer is null, which gives GRIDSUM_STATUS_ARGUMENT, or is aligned and valid for its type and length.
//   Unless a comment says otherwise, it is not kept after the call.
// - Times are Unix milliseconds. Results are written only if the status is GRIDSUM_STATUS_OK.
// - Nothing unwinds. The library reads no clock, and blocks only in the storage callbacks.

#ifndef GRIDSUM_H
#define GRIDSUM_H

// Generated from crates/edge/meter-c/src by `scripts/firmware header`. Do not edit.

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// The most gateways that a meter can have.
#define GRIDSUM_GATEWAYS_MAX 4

// The least room for a mailbox. Each further 1,154 bytes carry one more request at a time, up to eight.
#define GRIDSUM_MAILBOX_BYTES_MIN 1155

// `gridsum_init` needs this much, and `GRIDSUM_MEMORY_PER_HANDOVER_BYTE` times `handover_bytes_max`.
#define GRIDSUM_MEMORY_BASE_BYTES 16384

// Two committees are held while a third is fetched, decoded and written down, and a liar chooses its shape.
#define GRIDSUM_MEMORY_PER_HANDOVER_BYTE 7

// And this much more if the meter bills, for a session with the office. A calendar is never held while a handover is decoded.
#define GRIDSUM_MEMORY_BILLING_BYTES 2048

// The least `handover_bytes_max` with which a meter follows every committee that a ceremony makes by default.
#define GRIDSUM_HANDOVER_BYTES_USUAL 8192

// No datagram is longer, in either direction.
#define GRIDSUM_DATAGRAM_BYTES_MAX 1152

// What `read` returns for a record that has never been written.
#define GRIDSUM_RECORD_MISSING -1

// What `read` returns if the storage cannot be reached for now. The library's call gives `GRIDSUM_STATUS_STORAGE`.
#define GRIDSUM_RECORD_FAILED -2

// The record that repeats which intervals have been signed for. Keep it where a fault cannot take it together with
// record 0: in other erase blocks at least.
#define GRIDSUM_RECORD_SPENT 1

// What a call came to. None says anything about a reading but that it is out of range, so all may be logged.
enum GridsumStatus
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // Done.
  GRIDSUM_STATUS_OK = 0,
  // There is no datagram, event or receipt to fetch.
  GRIDSUM_STATUS_NOTHING = 1,
  // A pointer is null, or a setting is not one of those allowed.
  GRIDSUM_STATUS_ARGUMENT = -1,
  // `gridsum_init` was not given enough for these settings, or its memory is in use.
  GRIDSUM_STATUS_MEMORY = -2,
  // A storage callback failed. Nothing that rests on it has left the meter, and the call may be made again.
  GRIDSUM_STATUS_STORAGE = -3,
  // The storage is empty. Call `gridsum_format`.
  GRIDSUM_STATUS_BLANK = -4,
  // The meter cannot tell which intervals it has signed for. Call `gridsum_format`.
  GRIDSUM_STATUS_DAMAGED = -5,
  // The committee file does not verify, or is longer than `handover_bytes_max`.
  GRIDSUM_STATUS_COMMITTEE = -6,
  // The reading is outside the meter's class.
  GRIDSUM_STATUS_OUT_OF_RANGE = -7,
  // The meter has signed, or may have signed, another reading for this interval. Has the clock gone back?
  GRIDSUM_STATUS_SPENT = -8,
  // By the time given, the interval has not closed, or it is after the year 9999.
  GRIDSUM_STATUS_CLOCK = -9,
  // An interval gets no reading, because no sample came near its start or its end, or the meter booted in it.
  GRIDSUM_STATUS_SAMPLE_GAP = -10,
  // An interval gets no reading, because the samples' clock was set.
  GRIDSUM_STATUS_SAMPLE_CLOCK = -11,
  // An interval gets no reading, because the registers went down or are another device's.
  GRIDSUM_STATUS_SAMPLE_SWAP = -12,
  // The datagram answers nothing that was asked, and changed nothing.
  GRIDSUM_STATUS_STRAY = -13,
  // The reading that was due is no longer in the outbox.
  GRIDSUM_STATUS_NO_READING = -14,
  // An interval gets no reading, because the home's supply was off.
  GRIDSUM_STATUS_SAMPLE_SWITCHED_OFF = -15,
  // An interval gets no reading, because the registers have not yet shown that they count in steps of 10 Wh or less.
  GRIDSUM_STATUS_SAMPLE_COARSE = -16,
  // The processor or the memory made a mistake in a report, which was not sent. It is made again later.
  GRIDSUM_STATUS_GLITCH = -17,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum GridsumStatus GridsumStatus;
#else
typedef int32_t GridsumStatus;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// What happened.
enum GridsumEventKind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint8_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // A quorum has signed that the reading will be counted.
  GRIDSUM_EVENT_KIND_SAVED = 0,
  // It will never be counted: the interval was decided without it.
  GRIDSUM_EVENT_KIND_LATE = 1,
  // It will never be counted: this key signed another reading too.
  GRIDSUM_EVENT_KIND_CONFLICT = 2,
  // It will never be counted: its proof or its shares are bad.
  GRIDSUM_EVENT_KIND_INVALID = 3,
  // No final answer came. It may count all the same, and will be sent again.
  GRIDSUM_EVENT_KIND_UNDELIVERED = 4,
  // The meter has verified a handover to a new committee.
  GRIDSUM_EVENT_KIND_HANDOVER = 5,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum GridsumEventKind GridsumEventKind;
#else
typedef uint8_t GridsumEventKind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// What a meter may report for one interval.
enum GridsumClass
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint8_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // From -32,768 to 32,767 Wh.
  GRIDSUM_CLASS_HOUSEHOLD = 0,
  // Any signed 32-bit number of Wh. A report takes over twice as long to make.
  GRIDSUM_CLASS_INDUSTRIAL = 1,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum GridsumClass GridsumClass;
#else
typedef uint8_t GridsumClass;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// An open meter.
typedef struct GridsumMeter GridsumMeter;

// What `gridsum_clock_read` remembers. Fill it with zeros at each boot.
typedef struct GridsumClock {
  // Only the library reads this.
  uint8_t state[40];
} GridsumClock;

// The time to go by.
typedef struct GridsumTime {
  // Give this as every `now_ms`, and as a sample's `at_ms`.
  uint64_t now_ms;
  // False for four seconds after a boot, and after the wall clock is set. Meanwhile, read it again every second.
  bool is_settled;
} GridsumTime;

// The public half of a meter's keys, for its row in the roster.
typedef struct GridsumPublicKeys {
  // The column `signing_key`, which has it in hex.
  uint8_t signing_key[32];
  // The column `exchange_key`.
  uint8_t exchange_key[32];
} GridsumPublicKeys;

// A server's UDP port.
typedef struct GridsumAddress {
  // A name, or an IP address without brackets, ending in a NUL.
  const char *host;
  // In the processor's byte order.
  uint16_t port;
} GridsumAddress;

// Records 0 to 2, or to 68 if the meter bills, that outlast a power cut. Each has a checksum of its own, so damage is noticed.
typedef struct GridsumStorage {
  // Handed to both callbacks. It must stay valid until `gridsum_close`.
  void *context;
  // Copies as much of the record as fits, and returns its whole length: 0 if it is there but damaged. The library
  // first asks for the length alone, with a capacity of 0.
  int32_t (*read)(void *context, uint8_t record, uint8_t *buffer, size_t capacity);
  // Replaces the record, and returns true only once the new bytes will outlast a power cut. After one, the record
  // should hold the old bytes or the new.
  bool (*write)(void *context, uint8_t record, const uint8_t *bytes, size_t length);
} GridsumStorage;

// A meter's settings. The library copies what it needs.
typedef struct GridsumConfig {
  // Its number in the roster.
  uint64_t meter;
  // A `GridsumClass`, the same as in the roster.
  uint8_t meter_class;
  // 32 random bytes, made in the device and never changed. They open every report that it has made.
  const uint8_t (*secret)[32];
  // The one thing that the meter believes: what `gridsum-meter committee` writes.
  const uint8_t *committee;
  // Its length.
  size_t committee_bytes;
  // The longest handover to a new committee that the meter can follow. Seven operators' takes 3.1 kB with one
  // worker each, and about 0.8 kB for each further one. Leave room: this decides whether it outlives a change.
  size_t handover_bytes_max;
  // Tried in order, before the operators. Null if there are none.
  const struct GridsumAddress *gateways;
  // At most `GRIDSUM_GATEWAYS_MAX`.
  size_t gateway_count;
  // Never go straight to the operators. Whoever controls a meter's only route can keep it out of totals.
  bool gateways_only;
  // Whether it makes statements for the utility's bills, from its samples. The library must be built with `billing`.
  bool bills;
  // The utility's office, if statements may go straight to it as well as through the gateways. Otherwise null.
  const struct GridsumAddress *office;
  // Where it keeps what must outlast a power cut.
  struct GridsumStorage storage;
  // The rate of a link that the meter shares with others, such as a mesh's, both ways together. 0 if there is none.
  uint32_t link_kbit_s;
  // How many meters share that link. 0 if there is none.
  uint32_t link_meters;
} GridsumConfig;

// The cumulative registers at one moment.
typedef struct GridsumSample {
  // When they were read.
  uint64_t at_ms;
  // The same moment by a tick counter that nothing sets, not even the network's time. It may restart at each boot.
  //
  // Never derive it from the clock: whoever sets that could then find a home's reading in a total or a bill.
  uint64_t uptime_ms;
  // All the energy that has been taken from the grid.
  uint64_t import_wh;
  // All that has been given to it.
  uint64_t export_wh;
  // Any number that changes if the registers' owner is replaced.
  uint64_t device;
} GridsumSample;

// Bytes that the meter lends until the next call on it.
typedef struct GridsumBytes {
  // The first.
  const uint8_t *bytes;
  // How many.
  size_t length;
} GridsumBytes;

// A datagram to send. Its host, too, is lent until the next call on the meter.
typedef struct GridsumTransmit {
  // Whom it is for.
  struct GridsumAddress to;
  // The UDP payload.
  struct GridsumBytes datagram;
} GridsumTransmit;

// Something to log. The meter needs no answer to it.
typedef struct GridsumEvent {
  // The first four kinds come with a receipt.
  GridsumEventKind kind;
  // The reading's interval, or for a handover the new epoch.
  uint64_t number;
} GridsumEvent;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Takes the wall clock and the uptime, and gives a time that runs on the uptime. It needs no `gridsum_init`.
//
// That follows the wall clock only once it has settled, so one that is wrong for a moment disturbs no timer and no sample.
GridsumStatus gridsum_clock_read(struct GridsumClock *clock,
                                 uint64_t wall_ms,
                                 uint64_t uptime_ms,
                                 struct GridsumTime *time);

// Derives the public keys from a secret. It needs no `gridsum_init`.
GridsumStatus gridsum_public_keys(const uint8_t (*secret)[32], struct GridsumPublicKeys *keys);

// For a meter with no network: does what is due, and fills `buffer` with the requests for the head-end. Their `length` is 0
// once there are none to wait for. The answers will be no longer than `capacity`.
//
// Call it only when the head-end reads the mailbox, and never call `gridsum_poll_transmit`. It may make two reports.
// Open the meter with one gateway, of any name.
GridsumStatus gridsum_mailbox_read(struct GridsumMeter *meter,
                                   uint64_t now_ms,
                                   uint64_t uptime_ms,
                                   uint8_t *buffer,
                                   size_t capacity,
                                   size_t *length);

// Takes the answers that the head-end has written. Whatever in them is damaged, old or false is passed over.
GridsumStatus gridsum_mailbox_write(struct GridsumMeter *meter,
                                    uint64_t now_ms,
                                    uint64_t uptime_ms,
                                    const uint8_t *answers,
                                    size_t length);

// Lends the library all the memory that it will use, for good or until the next such call. Call it before
// `gridsum_format` or `gridsum_open`. What the library frees there, it wipes.
GridsumStatus gridsum_init(void *memory, size_t bytes);

// How far into that memory the library has ever reached, in bytes. On a host this is 0.
size_t gridsum_memory_peak(void);

// The firmware defines this. It is called if the library finds a bug in itself or runs out of memory, and must
// not return: reset the device. The storage is then as after a power cut.
extern void gridsum_fatal(void);

// Makes blank or damaged storage usable, and keeps what can still be read.
//
// The meter will sign for no interval that has closed by `now_ms`, since it may have done so already. So this is the one
// call whose clock must be right: wait until `gridsum_clock_read` says that it has settled.
GridsumStatus gridsum_format(const struct GridsumConfig *config,
                             uint64_t now_ms);

// Verifies the committee file and reads the storage. Only one meter may be open on it.
//
// `entropy` is drawn anew at each boot. It keeps strangers from answering, and old times from passing for fresh ones.
// No key or signature rests on it.
GridsumStatus gridsum_open(const struct GridsumConfig *config,
                           const uint8_t (*entropy)[32],
                           struct GridsumMeter **meter);

// Frees the meter. It writes nothing, so a device may as well lose power. Null is allowed.
void gridsum_close(struct GridsumMeter *meter);

// Takes the registers, at a steady pace, and at least once within 30 s of each interval's close.
//
// Never call it because a register has moved: whether and when a report leaves would then show the home's load.
// It writes to storage when an interval closes, and seldom otherwise. A status about one interval does not hold up the next.
GridsumStatus gridsum_sample(struct GridsumMeter *meter,
                             uint64_t now_ms,
                             const struct GridsumSample *sample);

// Says that the home's supply is off, or has been since the last sample, as when its breaker is opened from afar.
//
// Call it again after each sample for as long as the supply stays off. The interval under way gets no reading, since
// whoever switched the home off could subtract that from a total. Go on giving samples: their energy is billed.
GridsumStatus gridsum_interrupt(struct GridsumMeter *meter,
                                uint64_t now_ms);

// Declares that the tick counter gains at most `ppm` millionths on the true time, where 31,250 are otherwise allowed for.
//
// With a crystal, give 900: the meter then asks for the time 30 times less often. Call it after each `gridsum_open`.
// Readings are safe from a clock that others set only if this is true, at any temperature and voltage.
GridsumStatus gridsum_declare_drift(struct GridsumMeter *meter,
                                    uint32_t ppm);

// Instead of samples, takes the net energy of the interval that closes at `close_ms`. Export is negative.
//
// Posting the same reading again changes nothing. A time at which no interval closes gives `GRIDSUM_STATUS_ARGUMENT`.
// `uptime_ms` is the tick counter's when the energy was read. The reading counts only if the operators confirm that the
// interval had about closed by then.
GridsumStatus gridsum_post(struct GridsumMeter *meter,
                           uint64_t now_ms,
                           uint64_t uptime_ms,
                           uint64_t close_ms,
                           int64_t wh);

// Does what is due, and gives the next datagram to send. Call it until the status is not `GRIDSUM_STATUS_OK`.
//
// This is the call that makes a report, which takes a second or so. Read the clock anew each time.
GridsumStatus gridsum_poll_transmit(struct GridsumMeter *meter,
                                    uint64_t now_ms,
                                    struct GridsumTransmit *transmit);

// Takes a datagram from anywhere. The meter goes by signatures, and need not be told who sent it.
//
// `uptime_ms` is by the tick counter that samples go by, and is read after the datagram came.
GridsumStatus gridsum_handle_datagram(struct GridsumMeter *meter,
                                      uint64_t now_ms,
                                      uint64_t uptime_ms,
                                      const uint8_t *datagram,
                                      size_t length);

// When to call `gridsum_poll_transmit` next, unless a datagram or a sample comes first. It may be in the past.
GridsumStatus gridsum_poll_timeout(struct GridsumMeter *meter,
                                   uint64_t *at_ms);

// Gives the oldest event that has not been fetched. Only the last four are kept.
GridsumStatus gridsum_poll_event(struct GridsumMeter *meter, struct GridsumEvent *event);

// Gives the proof of the last final answer, for `gridsum audit --receipt`. It hides the reading, and is not stored.
GridsumStatus gridsum_receipt(struct GridsumMeter *meter,
                              struct GridsumBytes *receipt);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* GRIDSUM_H */
