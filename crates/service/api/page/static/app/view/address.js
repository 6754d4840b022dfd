// What the viewer has chosen is kept in the address, so that it outlasts a reload and can be sent to someone else.

import { useEffect, useState } from "../../vendor/preact.js";

/** Browsers ignore, or refuse, an address that changes with every step of a slider. */
const SETTLE_MS = 150;
/** The browser's Back undoes a change of these. */
const PLACES = ["district", "area", "within", "level", "view", "period", "meter"];

const read = (url) => Object.fromEntries(new URLSearchParams(new URL(url).hash.slice(1)));

/** The choices, as text, and a function that changes some. Null takes one out. */
export function useAddress() {
  const [choices, setChoices] = useState(() => read(location));
  useEffect(() => {
    const follow = ({ newURL }) => setChoices(read(newURL));
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  useEffect(() => {
    const url = Object.assign(new URL(location), { hash: new URLSearchParams(choices) });
    const isElsewhere = () => PLACES.some((name) => read(location)[name] !== choices[name]);
    const timer = setTimeout(() => history[isElsewhere() ? "pushState" : "replaceState"](null, "", url), SETTLE_MS);
    return () => clearTimeout(timer);
  }, [choices]);
  const change = (changes) => (old) => {
    const kept = Object.entries({ ...old, ...changes }).filter(([, value]) => value !== null && value !== "");
    return Object.fromEntries(kept.map(([name, value]) => [name, String(value)]));
  };
  return [choices, (changes) => setChoices(change(changes))];
}
