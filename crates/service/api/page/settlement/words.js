// Money, energy and days, as people read them.

import { html } from "../static/vendor/preact.js";

/** Groups the office's own digits. No amount passes through a float. */
export const money = (digits) => digits.replace(/\d+/, (whole) => BigInt(whole).toLocaleString("en-GB")).replace("-", "−");

export function kwh(wh, signDisplay = "negative") {
  return wh === null ? "–" : (wh / 1000).toLocaleString("en-GB", { maximumFractionDigits: 0, signDisplay }).replace("-", "−");
}

const DAYS = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short", year: "numeric", timeZone: "UTC" });

export const days = ({ first_day, last_day }) => DAYS.formatRange(new Date(first_day), new Date(last_day));

export const moment = (ms) => new Date(ms).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });

export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB", { timeStyle: "short" });

/** Each basis in a word. The office words an invoice's doubts. */
export const BASES = {
  statement: "Statement", merged: "Merged", spread: "Gaps or doubts", partial: "Partial", apportioned: "Share",
  display: "Display", history: "Silent", peers: "Silent", unknown: "Unknown",
};

/** The kinds of invoice that somebody has to look at, each with its tone. */
export const MARKS = {
  corrected: ["Corrected by display", "good"],
  display_refused: ["Display refused", "bad"],
  may_be_too_high: ["May be too high", "bad"],
};

/** How an answer from `useAnswer` stands, unless it is fresh. */
export function Standing({ answer: { value, error }, subject }) {
  if (!error) return !value && html`<p class="empty">Fetching ${subject}…</p>`;
  return value
    ? html`<p class="caution" role="status">Could not refresh ${subject}, so this may be out of date: ${error.message}.</p>`
    : html`<p class="empty bad" role="status">Could not fetch ${subject}: ${error.message}. Trying again…</p>`;
}

export const Tag = ({ tone, children }) => html`<span class=${`tag ${tone}`}>${children}</span>`;
