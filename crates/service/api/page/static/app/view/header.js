// The top bar: whether the page is live, whom it believes, and light or dark.

import { html, useRef, useState } from "../../vendor/preact.js";
import { Icon } from "./icon.js";
import { Tokens } from "./tokens.js";

const PINS = {
  host: "This page's host has pinned it. No node and no link can change that.",
  link: "The link that opened this page has pinned it.",
};
const UNPINNED = "It is not pinned: it came from a node, which could have made up a whole committee.";

const STATES = { waiting: ["idle", "No totals yet"], checking: ["warn", "Checking"], live: ["good", "Live"], stale: ["bad", "Stale"] };

export function Header({ feed, state, isOutage, isPast, pin, theme, toggleTheme }) {
  const dialog = useRef();
  const { trusted, newest } = feed.committeeChain;
  const groups = trusted.fingerprint.match(/.{4}/g);
  const [tone, word] =
    (state === "waiting" && !feed.statuses.length && ["bad", "No node answers"]) ||
    (state === "live" && isOutage && ["bad", isPast ? "Not the latest · readings missing" : "Readings missing"]) ||
    (state === "live" && isPast && ["warn", "Not the latest"]) ||
    STATES[state];
  const pinned = new URL(location);
  pinned.searchParams.set("fingerprint", trusted.fingerprint);
  return html`
    <header>
      <h1><img src="icon.svg" alt="" />gridsum <span>Control room</span></h1>
      <p class=${`state ${tone}`} role="status">${word}</p>
      <button class="fingerprint" aria-haspopup="dialog" onClick=${() => dialog.current.showModal()}>
        <span class=${pin ? "good" : "warn"}><${Icon} name=${pin ? "verified" : "unpinned"} /></span>
        <span class="muted">Committee</span> <code>${groups.slice(0, 4).join(" ")}</code>
        ${!pin && html`<span class="warn">not pinned</span>`}
      </button>
      <${Tokens} feed=${feed} />
      <button class="square" aria-label=${`Switch to the ${theme === "dark" ? "light" : "dark"} theme`} onClick=${toggleTheme}>
        <${Icon} name=${theme === "dark" ? "sun" : "moon"} />
      </button>
      <dialog ref=${dialog} aria-labelledby="trust-title">
        <h2 id="trust-title">Committee fingerprint</h2>
        <code class="whole">${groups.map((group) => html`<span>${group}</span>`)}</code>
        <p>A total is shown only after this browser has checked that ${newest.quorum} of the
          ${" "}${newest.terms.members.length} operators signed it. The fingerprint stands for all their keys, so
          compare it with the one that your utility publishes.</p>
        <p>${PINS[pin] ?? UNPINNED} ${!pin && html` If it matches, bookmark <a href=${pinned}>this pinned link</a>.`}</p>
        ${newest !== trusted &&
        html`<p>It has handed over, with proof, to epoch ${newest.terms.epoch}: <code>${newest.fingerprint}</code></p>`}
        <p class="muted">The checking code came from ${location.host}, which you trust by using it.</p>
        <button onClick=${() => dialog.current.close()}>Close</button>
      </dialog>
    </header>
  `;
}

/** Follows the system until the viewer chooses. */
export function useTheme() {
  const [choice, choose] = useState(() => storage()?.getItem("theme"));
  const theme = choice ?? (matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light");
  // Set before any chart is drawn, since a canvas reads its colours once.
  document.documentElement.dataset.theme = theme;
  const toggle = () => {
    const other = theme === "dark" ? "light" : "dark";
    choose(other);
    storage()?.setItem("theme", other);
  };
  return [theme, toggle];
}

/** A locked-down browser refuses even to be asked for it. */
function storage() {
  try {
    return localStorage;
  } catch {
    return null;
  }
}
