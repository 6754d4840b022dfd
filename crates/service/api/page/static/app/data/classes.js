// Whether a total is of homes alone. Only the roster shows that, and it is too large for a browser.

/**
 * Operators give a margin only where the roster has no industrial meter. An answer holds if more give it than may lie.
 * It is null if too few have answered.
 */
export async function isOfHomes(feed, { interval, district }) {
  const query = new URLSearchParams({ homes_only: true, ...feed.times(interval, interval + 1), ...(district ? { district } : { scope: "system" }) });
  const [answers, { faults }] = [[], feed.committeeChain.newest];
  const ask = async (source) => {
    const { totals } = await source.get(`/v1/totals?${query}`);
    const answer = typeof totals[0].estimate_margin_wh === "number";
    answers.push(answer);
    if (answers.filter((other) => other === answer).length <= faults) throw new Error("too few have said so");
    return answer;
  };
  return Promise.any(feed.members.map(ask)).catch(() => null);
}
