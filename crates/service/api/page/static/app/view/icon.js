import { html } from "../../vendor/preact.js";

const SHIELD = "M12 3l7.5 3v5.5c0 4.5-3 8-7.5 9.5-4.5-1.5-7.5-5-7.5-9.5V6z";
const PATHS = {
  verified: `${SHIELD}M8.7 12l2.3 2.3 4.3-4.6`,
  unpinned: `${SHIELD}M12 8v4.5M12 15.8v.1`,
  warning: "M12 4l9 16H3zM12 10v4.5M12 17.3v.1",
  check: "M5 12.5l4.5 4.5L19 7.5",
  search: "M17 10.5a6.5 6.5 0 1 1-13 0 6.5 6.5 0 0 1 13 0zM15.3 15.3L20 20",
  key: "M11 15a4 4 0 1 1-8 0 4 4 0 0 1 8 0zM10 12l9-8M16 7l3 3",
  download: "M12 4v11M7.5 11l4.5 4.5 4.5-4.5M5 20h14",
  moon: "M20 14.5A8.5 8.5 0 0 1 9.5 4 8.5 8.5 0 1 0 20 14.5z",
  sun: "M16 12a4 4 0 1 1-8 0 4 4 0 0 1 8 0zM12 3v1.5M12 19.5V21M3 12h1.5M19.5 12H21M5.6 5.6l1.1 1.1M17.3 17.3l1.1 1.1M5.6 18.4l1.1-1.1M17.3 6.7l1.1-1.1",
  power: "M12 4v8M7.5 7a7 7 0 1 0 9 0",
  mask: "M4 6c5 1.5 11 1.5 16 0v6a8 8 0 0 1-16 0zM8 11.5h2M14 11.5h2M10 16c1.5.7 3 .4 4.5-.5",
};

/** Decoration only: the words beside it carry the meaning. */
export const Icon = ({ name }) => html`<svg class="icon" viewBox="0 0 24 24" aria-hidden="true"><path d=${PATHS[name]} /></svg>`;
