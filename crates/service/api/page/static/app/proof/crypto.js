// Hashes, Merkle trees and operators' signatures. Browsers' own cryptography is withheld on plain http.

import { blake3, bytesToHex, bytesToNumberLE, ed25519, hexToBytes, sha512 } from "../../vendor/crypto.js";
import { Output, demand, encode, fixed } from "./borsh.js";

export const Hash = fixed(32);
export const Signature = fixed(64);

/** The digest of a value's encoding, in hex. */
export function hash(tag, codec, value) {
  return bytesToHex(tagged(tag, 32).update(encode(codec, value)).digest());
}

export const tagged = (tag, length) => blake3.create({ dkLen: length }).update(prefix(tag));

const prefix = (tag) => new TextEncoder().encode(`gridsum/1 ${tag}\0`);

/** A function that does what `hash` does, for thousands of values, and gives bytes. */
export function hasher(tag, codec) {
  const out = new Output(prefix(tag));
  return (value) => blake3(out.write(codec, value));
}

const ofPair = hasher("node", { write: (out, pair) => pair.forEach((digest) => out.append(digest)) });
const parent = (left, right) => ofPair([left, right]);

/** Leaves are bytes, and a root is in hex. */
export function merkleRoot(leaves) {
  let level = leaves;
  while (level.length > 1) {
    const above = [];
    for (let index = 0; index < level.length; index += 2) {
      above.push(index + 1 < level.length ? parent(level[index], level[index + 1]) : level[index]);
    }
    level = above;
  }
  return bytesToHex(level[0] ?? new Uint8Array(32));
}

export function climb(node, index, count, path) {
  demand(Number.isInteger(index) && index >= 0 && index < count && Array.isArray(path));
  let used = 0;
  for (; count > 1; index = Math.floor(index / 2), count = Math.ceil(count / 2)) {
    if (index % 2) node = parent(encode(Hash, path[used++]), node);
    else if (index + 1 < count) node = parent(node, encode(Hash, path[used++]));
  }
  demand(used === path.length);
  return bytesToHex(node);
}

/** Ed25519 with no cofactor, as the nodes verify it. The library's own check accepts more than they do. */
export function isSigned(key, digest, signature) {
  const { Point } = ed25519;
  try {
    const bytes = encode(Signature, signature);
    const [A, R] = [prepared(key), Point.fromBytes(bytes.slice(0, 32))];
    const s = bytesToNumberLE(bytes.slice(32));
    const k = bytesToNumberLE(sha512(hexToBytes(signature.slice(0, 64) + key + digest))) % Point.Fn.ORDER;
    if (s >= Point.Fn.ORDER || A.isSmallOrder() || R.isSmallOrder()) return false;
    return Point.BASE.multiplyUnsafe(s).subtract(A.multiplyUnsafe(k)).equals(R);
  } catch {
    return false;
  }
}

const KEYS_MAX = 50;
const keys = new Map();

/** A month has 15,000 signatures by the same few keys, so each key gets a table of its multiples. */
function prepared(key) {
  if (keys.size > KEYS_MAX) keys.clear();
  if (!keys.has(key)) keys.set(key, ed25519.Point.fromBytes(hexToBytes(key)).precompute());
  return keys.get(key);
}
