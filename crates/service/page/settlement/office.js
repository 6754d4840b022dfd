// Asks the office. It is the utility's own server, so unlike the control room this page verifies nothing.

import { useEffect, useState } from "../static/vendor/preact.js";

/** The pause between questions. It grows with the time that they take, which is seconds for millions of meters. */
const REFRESH_MS = { min: 3000, max: 60_000, factor: 10 };

/** Kept in memory alone, so that it ends with the page. */
let token = null;

export function signIn(text) {
  token = text;
}

export const hasToken = () => token !== null;

const locate = (path) => new URL(`../v1/periods${path}`, location);

/** Fails with the office's own words, and its `status` if it answered. */
async function ask(path) {
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  const response = await fetch(locate(path), { headers }).catch(() => null);
  if (response?.ok) return response;
  const problem = await response?.json().catch(() => null);
  throw Object.assign(new Error(problem?.detail ?? "the office does not answer"), { status: response?.status });
}

/** The answer at a path, kept fresh. If the office then falls silent, the last `value` stays beside the `error`. */
export function useAnswer(path) {
  const [answer, setAnswer] = useState({});
  useEffect(() => {
    let [timer, isWanted] = [null, true];
    const refresh = async () => {
      const began = performance.now();
      const news = await ask(path)
        .then(async (response) => ({ value: await response.json() }))
        .catch((error) => ({ error }));
      if (!isWanted) return;
      setAnswer((old) => ({ path, value: old.path === path && !news.error?.status ? old.value : undefined, ...news }));
      const { min, max, factor } = REFRESH_MS;
      timer = setTimeout(refresh, Math.min(max, Math.max(min, factor * (performance.now() - began))));
    };
    if (path !== null) refresh();
    return () => {
      isWanted = false;
      clearTimeout(timer);
    };
  }, [path, token]);
  return answer.path === path ? answer : {};
}

/** A link streams a file to disk, but cannot show a token. With one, the file is fetched first. */
export async function download(day, name) {
  const path = `/${day}/files/${name}`;
  save(`${day}-${name}`, token ? await (await ask(path)).blob() : locate(path));
}

export function save(name, source) {
  const href = source instanceof Blob ? URL.createObjectURL(source) : source;
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
