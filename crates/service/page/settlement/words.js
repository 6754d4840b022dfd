// Money, energy and days, as people read them.

import { html } from "../static/vendor/preact.js";

/** Groups the office's own digits. No amount passes through a float. */
export const money = (digits) => digits.replace(/\d+/, (whole) => BigInt(whole).toLocaleString("en-GB")).replace("-", "−");

export function kwh(wh, signDisplay = "negative") {
  return wh === null ? "–" : (wh / 1000).toLocaleString("en-GB", { maximumFractionDigits: 0, signDisplay }).replace("-", "−");
}

const DAYS = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short", year: "numeric", timeZone: "UTC" });

export const days = ({ first_day, last_day }) => DAYS.formatRange(new Date(first_day), new Date(last_day));

export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB", { timeStyle: "short" });

/** Why an invoice is an estimate: in a word, and in a sentence. */
export const ESTIMATES = {
  merged: ["Merged", "The meter merged bands whose prices differ. The tariff has no price for that, so their mean is used."],
  spread: ["Gaps", "Some of the energy was spread evenly over gaps between samples, so it may be in the wrong bands."],
  partial: ["Partial", "The statement leaves out some intervals in which the meter was enrolled. Their energy is estimated."],
  apportioned: ["Share", "The meter's one statement covers other households or periods too, and is shared out by days."],
  display: ["Display", "No statement with figures has come. This is what the meter's display moved beyond its statements, as somebody read it."],
  history: ["Silent", "No statement has come that can be used. This is the meter's last one, scaled by how its peers' use has changed."],
  peers: ["Silent", "No statement has come that can be used, and there is no earlier one. This is the mean of its class in its district, or of more meters if under 50 have stated there."],
  unknown: ["Unknown", "No statement has come that can be used, there is no earlier one, and under 50 of its class have stated. No energy is billed, so estimate it by hand."],
};

/** What has become of the display figures that bear on an invoice. */
export const DISPLAYS = {
  settled: "The meter's display has settled this invoice.",
  days_not_billed: "The display was not used: some of its days are on no bill.",
  cuts_statement: "The display was not used: it begins or ends among a statement's days.",
  below_statements: "The display was not used: the statements come to more.",
  above_statements: "The display was not used: the statements come to less, and leave nothing out.",
  beyond_class: "The display was not used: it is beyond the meter's class.",
};

/** How an answer from `useAnswer` stands, unless it is fresh. */
export function Standing({ answer: { value, error }, subject }) {
  if (!error) return !value && html`<p class="empty">Fetching ${subject}…</p>`;
  return value
    ? html`<p class="caution" role="status">Could not refresh ${subject}, so this may be out of date: ${error.message}.</p>`
    : html`<p class="empty bad" role="status">Could not fetch ${subject}: ${error.message}. Trying again…</p>`;
}

export const Tag = ({ tone, children }) => html`<span class=${`tag ${tone}`}>${children}</span>`;
