// Whether a total is of homes alone. Only the roster shows that, and it is too large for a browser.

/** Operators give a margin only where the roster has no industrial meter. It holds if more say so than may lie. */
export async function isOfHomes(feed, timeline, { interval, district }) {
  const [from, to] = [interval, interval + 1].map((it) => new Date(timeline.startMs(it)).toISOString());
  const query = new URLSearchParams({ homes_only: true, from, to, ...(district ? { district } : { scope: "system" }) });
  const [agreeing, { faults }] = [new Set(), feed.committeeChain.newest];
  const ask = async (source) => {
    const answer = await source.get(`/v1/totals?${query}`);
    if (typeof answer.totals[0].estimate_margin_wh === "number") agreeing.add(source.operator);
    if (agreeing.size <= faults) throw new Error("too few have said so");
  };
  return Promise.any(feed.members.map(ask)).then(
    () => true,
    () => false,
  );
}
