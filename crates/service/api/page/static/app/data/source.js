// One node, as something to ask. It may be down, slow, or lying.

import { Forgery } from "../proof/borsh.js";
import { tokenFor } from "./tokens.js";

export const PATIENCE_MS = 10_000;
/** A node that has let us down is asked last for this long. */
const DISFAVOUR_MS = 60_000;
/** No status or single total is longer. Parsing takes the page's one thread, so each route has its own limit. */
const SHORT_CHARACTERS = 256 << 10;
/** Parsing takes its time by the value, so a long answer may have only one for so much of its limit. */
const CHARACTERS_PER_VALUE = 32;
export const COMMITTEE_CHARACTERS_MAX = 1 << 20;

/** An answer was longer than its request allowed. */
export class Endless extends Forgery {}

/** A node refuses a wrong token even here, and the page would then have no committee for which to ask for another. */
const OPEN_TO_ALL = /^\/(config|demo|v1\/committee|v1\/epochs)/;
const MAY_BE_NO_NODE = /^\/(config|demo|v1\/committee)/;

export class Source {
  /** Its last word on itself, or null while it does not answer. */
  status = null;
  /** Why it does not; null before it has been tried. */
  silence = null;
  /** Its latest interval, once it has served that total and no further handover; else null, or undefined if untried. */
  proved = undefined;
  /** The latest interval as of which it has given its evidence, and whether it is being asked for more. */
  inquired = null;
  isInquiring = false;
  /** The last false answer that it gave this browser. */
  forgery = null;
  /** Whether it wants a token that it has not been given. */
  isLocked = false;
  /** Whether any answer has ever come, which shows that the browser took its certificate. */
  hasAnswered = false;
  #failedAt = -Infinity;
  /** Whether a long answer has come since the last one was found good, and when one was last found bad. */
  #hasSentLong = false;
  #wastedAt = -Infinity;

  /** `operator` and `key` are null for an address that the committee file does not name. */
  constructor(url, name, operator = null, key = null) {
    Object.assign(this, { url: url.replace(/\/+$/, ""), name, operator, key });
  }

  /** Returns null if the node says that it has no such thing. */
  async get(path, { patienceMs = PATIENCE_MS, charactersMax = SHORT_CHARACTERS } = {}) {
    const token = OPEN_TO_ALL.test(path) ? "" : tokenFor(this);
    const headers = token ? { authorization: `Bearer ${token}` } : {};
    const response = await fetch(this.url + path, { headers, signal: AbortSignal.timeout(patienceMs), cache: "no-store" });
    this.hasAnswered = true;
    if (!OPEN_TO_ALL.test(path)) this.isLocked = response.status === 401;
    if (await denies(response, path)) return null;
    if (!response.ok) throw new Error(response.status === 401 ? "it wants a token" : `it answers ${response.status}`);
    const isBarred = performance.now() - this.#wastedAt < DISFAVOUR_MS;
    const limit = isBarred ? Math.min(charactersMax, SHORT_CHARACTERS) : charactersMax;
    const text = await readUpTo(response, limit);
    if (text.length > limit) throw limit < charactersMax ? new Error("its last long answer was of no use") : new Endless("it is endless");
    if (text.length > SHORT_CHARACTERS) {
      if (countValues(text) >= charactersMax / CHARACTERS_PER_VALUE) throw new Endless("it is endless");
      this.#hasSentLong = true;
    }
    return parse(text);
  }

  /** Notes that what it was asked for was good. */
  credit() {
    this.#hasSentLong = false;
  }

  /** Remembers what went wrong, and returns whether it was a lie. After a long answer, no other is read for a while. */
  blame(error) {
    this.#failedAt = performance.now();
    if (this.#hasSentLong) [this.#hasSentLong, this.#wastedAt] = [false, this.#failedAt];
    return error instanceof Forgery;
  }

  /** Lower is better. */
  get rank() {
    return 4 * Boolean(this.forgery) + 2 * !this.status + this.isResting;
  }

  get isResting() {
    return performance.now() - this.#failedAt < DISFAVOUR_MS;
  }
}

/** It counts commas and opening brackets, also within strings. */
function countValues(text) {
  let values = 1;
  for (let at = 0; at < text.length; at++) {
    const code = text.charCodeAt(at);
    if (code === 0x2c || code === 0x5b || code === 0x7b) values++;
  }
  return values;
}

/** Numbers may exceed 2^53. A browser that cannot give their digits rounds them, and they then fail to verify. */
export function parse(text) {
  const exact = (_, value, context) =>
    Math.abs(value) > Number.MAX_SAFE_INTEGER && /^-?\d+$/.test(context?.source) ? BigInt(context.source) : value;
  return JSON.parse(text, /:\s*-?\d{16}/.test(text) ? exact : undefined);
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** The body's text, which is cut off soon after `limit` characters. */
async function readUpTo(response, limit) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    text += chunk.value;
    if (text.length > limit) await reader.cancel();
  }
  return text;
}

/** Only a node knows what is published. Other servers' errors have fewer members than its three, or more. */
async function denies(response, path) {
  const name = { 404: "Not Found", 410: "Gone" }[response.status];
  if (!name || MAY_BE_NO_NODE.test(path)) return Boolean(name);
  const { title, status, detail, ...more } = (await readUpTo(response, SHORT_CHARACTERS).then(JSON.parse).catch(() => null)) ?? {};
  return title === name && status === response.status && typeof detail === "string" && !Object.keys(more).length;
}
