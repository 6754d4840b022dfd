// Asks the office. It is the utility's own server, so unlike the control room this page verifies nothing.

import { useEffect, useState } from "../static/vendor/preact.js";

/** The pause between questions. It grows with the time that they all take, which is seconds for millions of meters. */
const REFRESH_MS = { min: 3000, max: 60_000, factor: 10 };

/** How long an answer is waited for. Settling a period may take minutes, so this grows with the time that the last one took. */
const PATIENCE_MS = { min: 30_000, max: 30 * 60_000, factor: 3 };

/** The quickest of so many answers sets the pause. One that is slow may only have stalled. */
const TIMED_ANSWERS = 3;

const scaled = ({ min, max, factor }, tookMs) => Math.min(max, Math.max(min, factor * tookMs));

// The token of the office's link leaves the address, which may be sent to others, and lasts as long as the tab.
const address = new URLSearchParams(location.hash.slice(1));
if (address.has("token")) {
  sessionStorage.setItem("token", address.get("token"));
  address.delete("token");
  history.replaceState(null, "", `#${address}`);
}

/** One that is typed is kept in memory alone, so that it ends with the page. */
let token = sessionStorage.getItem("token");

export function signIn(text) {
  token = text;
}

export const hasToken = () => token !== null;

const locate = (path) => new URL(`../v1/periods${path}`, location);

/** Gives the `body` of the answer, as "json" or "blob". Fails with the office's own words, and its `status` if it answered. */
async function ask(path, body, patienceMs) {
  // No header can hold some characters, such as curly quotes. No true token has them, so the office may as well refuse.
  const headers = token && /^[ -~]+$/.test(token) ? { authorization: `Bearer ${token}` } : {};
  const signal = AbortSignal.timeout(Math.ceil(patienceMs));
  const response = await fetch(locate(path), { headers, signal }).catch(() => null);
  if (response?.ok) return response[body]().catch(() => Promise.reject(new Error("the office's answer was cut off")));
  const problem = await response?.json().catch(() => null);
  // Any other answer is a proxy's.
  if (!problem?.detail) throw new Error("the office does not answer");
  throw Object.assign(new Error(problem.detail), { status: response.status });
}

/** The answer at a path, kept fresh. If the office then falls silent, the last `value` stays beside the `error`. */
export function useAnswer(path) {
  const [answer, setAnswer] = useState({});
  useEffect(() => {
    let [timer, isWanted, waitedMs, tookMs] = [null, true, 0, Array(TIMED_ANSWERS).fill(0)];
    const refresh = async () => {
      const began = performance.now();
      const news = await ask(path, "json", scaled(PATIENCE_MS, waitedMs)).then((value) => ({ value, cameMs: Date.now() }), (error) => ({ error }));
      if (!isWanted) return;
      setAnswer((old) => ({ path, value: old.path === path && !news.error?.status ? old.value : undefined, cameMs: old.cameMs, ...news }));
      waitedMs = performance.now() - began;
      // Silence says nothing of what an answer costs.
      tookMs = [...tookMs.slice(1), news.error && !news.error.status ? 0 : waitedMs];
      timer = setTimeout(refresh, scaled(REFRESH_MS, Math.min(...tookMs)));
    };
    if (path !== null) refresh();
    return () => {
      isWanted = false;
      clearTimeout(timer);
    };
  }, [path, token]);
  return answer.path === path ? answer : {};
}

/** The file is fetched first. A link could show no token, and would not tell the page that it had failed. */
export async function download(day, name) {
  save(`${day}-${name}`, await ask(`/${day}/files/${name}`, "blob", PATIENCE_MS.max));
}

export function save(name, blob) {
  const href = URL.createObjectURL(blob);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
