// The binary encoding, as far as verifying needs it (docs/wire-format.md).
//
// A codec writes a value that came as JSON, and reads one from bytes into the same shape. Writing is strict:
// two values that the page would show differently must never give the same bytes.

import { bytesToHex, hexToBytes } from "../../vendor/crypto.js";

/** Something that no honest node would serve. The message completes "the answer is false, because ...". */
export class Forgery extends Error {}

export function demand(condition, reason = "it is malformed") {
  if (!condition) throw new Forgery(reason);
}

export const encode = (codec, value) => new Output().write(codec, value).slice();

/** Bytes as they are written. One can be used for many values, which spares an interval's statements an array each. */
export class Output {
  #bytes = new Uint8Array(256);
  #length = 0;
  #kept;

  /** Each value's bytes come after these. */
  constructor(prefix = []) {
    this.append(prefix);
    this.#kept = this.#length;
  }

  /** The result holds until the next call. */
  write(codec, value) {
    this.#length = this.#kept;
    codec.write(this, value);
    return this.#bytes.subarray(0, this.#length);
  }

  push(byte) {
    this.#reserve(1);
    this.#bytes[this.#length++] = byte;
  }

  append(bytes) {
    this.#reserve(bytes.length);
    this.#bytes.set(bytes, this.#length);
    this.#length += bytes.length;
  }

  #reserve(count) {
    if (this.#length + count <= this.#bytes.length) return;
    const larger = new Uint8Array(2 * (this.#length + count));
    larger.set(this.#bytes);
    this.#bytes = larger;
  }
}

export function decode(codec, bytes) {
  let position = 0;
  const value = codec.read((count) => {
    demand(position + count <= bytes.length);
    return bytes.subarray(position, (position += count));
  });
  demand(position === bytes.length);
  return value;
}

/** Whole numbers are Numbers while that is exact, and BigInts beyond. */
function integer(size, wrap = BigInt.asUintN) {
  return {
    write(out, value) {
      demand(Number.isSafeInteger(value) || typeof value === "bigint");
      let rest = BigInt(value);
      demand(wrap(8 * size, rest) === rest);
      for (let index = 0; index < size; index++, rest >>= 8n) out.push(Number(rest & 255n));
    },
    read(take) {
      const value = wrap(8 * size, take(size).reduceRight((sum, byte) => (sum << 8n) | BigInt(byte), 0n));
      return Number.isSafeInteger(Number(value)) ? Number(value) : value;
    },
  };
}

export const [u8, u16, u32, u64] = [1, 2, 4, 8].map((size) => integer(size));
export const i64 = integer(8, BigInt.asIntN);

/** A fixed number of bytes, as lowercase hex. */
export const fixed = (size) => ({
  write(out, hex) {
    demand(typeof hex === "string" && hex.length === 2 * size && /^[0-9a-f]*$/.test(hex));
    out.append(hexToBytes(hex));
  },
  read: (take) => bytesToHex(take(size)),
});

const UTF8 = new TextEncoder();
/** Room for a name. An array for each would take longer than hashing it. */
const SHORT = new Uint8Array(1024);

export const string = {
  write(out, text) {
    // A lone surrogate would be encoded as the replacement character is.
    demand(typeof text === "string" && !/\p{Surrogate}/u.test(text));
    const bytes = 3 * text.length > SHORT.length ? UTF8.encode(text) : SHORT.subarray(0, UTF8.encodeInto(text, SHORT).written);
    u32.write(out, bytes.length);
    out.append(bytes);
  },
};

export const list = (item) => ({
  write(out, items) {
    demand(Array.isArray(items));
    u32.write(out, items.length);
    for (const value of items) item.write(out, value);
  },
  read(take) {
    const items = [];
    for (let count = u32.read(take); count > 0; count--) items.push(item.read(take));
    return items;
  },
});

export const option = (item) => ({
  write(out, value) {
    out.push(value === null ? 0 : 1);
    if (value !== null) item.write(out, value);
  },
  read(take) {
    const tag = u8.read(take);
    demand(tag <= 1);
    return tag ? item.read(take) : null;
  },
});

/** A field that is not signed would still be shown, so there may be none. */
export const record = (fields) => ({
  write(out, value) {
    demand(value instanceof Object && Object.keys(value).every((name) => Object.hasOwn(fields, name)));
    for (const name in fields) fields[name].write(out, value[name]);
  },
  read: (take) => Object.fromEntries(Object.entries(fields).map(([name, field]) => [name, field.read(take)])),
});

/** One of some words, encoded as its position. */
export const word = (...words) => ({
  write(out, value) {
    demand(words.includes(value));
    out.push(words.indexOf(value));
  },
});
