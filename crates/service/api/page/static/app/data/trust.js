// Which committee the page believes, and on whose word.

import { Committee } from "../proof/committee.js";
import { COMMITTEE_CHARACTERS_MAX, Source, sleep } from "./source.js";

/** A node that lies could otherwise lead the search for a pinned committee on for ever. */
const EARLIER_EPOCHS_MAX = 1000;
const FILE = { charactersMax: COMMITTEE_CHARACTERS_MAX };
/** It may have a tree of areas. It comes from the host that is trusted for the code. */
const CONFIG = { charactersMax: 256 << 20 };
const CONFIG_POLL_MS = 10_000;

/**
 * A committee file in config.json settles it, and no link can override that. Otherwise the file comes from a
 * node (`?node=`, or the page's own host), and must have the fingerprint that `?fingerprint=` gives, if any.
 */
export async function establishTrust() {
  const host = new Source(new URL(".", location).href, location.host);
  const config = (await host.get("/config.json", CONFIG)) ?? {};
  const query = new URLSearchParams(location.search);
  const pin = query.get("fingerprint")?.replace(/\s/g, "").toLowerCase() || null;
  const checked = (file) => {
    const committee = new Committee(file);
    if (pin && committee.fingerprint !== pin) {
      throw new Error(`its committee is ${committee.fingerprint}, but this link is pinned to ${pin}`);
    }
    return committee;
  };
  if (config.committee) return { committee: checked(config.committee), pin: "host", host, isDemo: config.demo, areas: config.areas };

  const named = query.getAll("node").map((url) => new Source(url, url));
  const reasons = [];
  for (const source of named.length ? named : [host]) {
    try {
      const file = await fetchCommittee(source, pin);
      if (!file) throw new Error("it is not a node; add ?node= and a node's address to this page's");
      return { committee: checked(file), pin: pin && "link", host, entry: source };
    } catch (error) {
      reasons.push(`${source.name}: ${error.message}`);
    }
  }
  throw new Error(reasons.join("; "));
}

/**
 * A page stays open for months, while its host switches districts. `take` gets the areas each time that they are read,
 * which are the same object unless they have changed, and whether the host has failed to serve them.
 */
export async function followHost({ host, committee, areas }, take) {
  for (;;) {
    await sleep(CONFIG_POLL_MS);
    const config = await host.get("/config.json", CONFIG).catch(() => null);
    const fingerprint = config && fingerprintOf(config.committee);
    if (fingerprint && fingerprint !== committee.fingerprint) return location.reload();
    if (fingerprint && JSON.stringify(config.areas) !== JSON.stringify(areas)) areas = config.areas;
    take(areas, !fingerprint);
  }
}

function fingerprintOf(file) {
  try {
    return new Committee(file).fingerprint;
  } catch {
    return null;
  }
}

/**
 * The committee file that the pin names, which is found by following each file's fingerprint of the one before.
 * With no pin it is the first one, since the page can verify no total from before the committee that it trusts.
 */
async function fetchCommittee(source, pin) {
  const current = await source.get("/v1/committee", FILE);
  if (!pin && current?.terms?.epoch > 0) return (await source.get("/v1/committee?epoch=0", FILE)) ?? current;
  if (!current || !pin || new Committee(current).fingerprint === pin) return current;
  let file = current;
  for (let steps = 0; steps < EARLIER_EPOCHS_MAX && file?.terms?.epoch > 0; steps++) {
    const { epoch, previous } = file.terms;
    file = await source.get(`/v1/committee?epoch=${epoch - 1}`, FILE);
    if (previous === pin) return file ?? current;
  }
  return current;
}
