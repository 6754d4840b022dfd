// Verified totals added up into the areas that the page's host has named. A refused district is left out, and named.

const LEVELS = ["region", "area", "substation", "feeder"];

/** The areas that have districts at a time. The rows are in order of time, and each holds until its district's next. */
export function areasAt(rows, ms) {
  const held = rows.filter(({ from }) => from === null || Date.parse(from) <= ms);
  const areas = new Map();
  for (const [district, path] of new Map(held.map((row) => [row.district, row.areas]))) {
    path.forEach(([level, name], at) => {
      const id = areaId([level, name]);
      if (!areas.has(id)) areas.set(id, { level, name, parent: path[at - 1] ?? null, districts: [] });
      areas.get(id).districts.push(district);
    });
  }
  const order = (one, other) => (one < other ? -1 : Number(one > other));
  for (const area of areas.values()) area.districts.sort();
  return [...areas.values()].sort((a, b) => LEVELS.indexOf(a.level) - LEVELS.indexOf(b.level) || order(a.name, b.name));
}

/** Each area in the shape of a district's total, with its `level`, its `parts` and the names that are `missing`. */
export function addUpAreas(areas, { districts }) {
  const byName = new Map();
  for (const total of areas.length ? districts : []) byName.set(total.district.normalize(), total);
  // A district that is in no area may belong to any, so none is whole beside it.
  const placed = new Set(areas.flatMap((area) => area.districts));
  const unplaced = [...byName].filter(([name, total]) => total.enrolled > 0 && !placed.has(name)).map(([name]) => name);
  return areas.map(({ level, name, parent, districts: names }) => {
    const found = names.map((name) => byName.get(name));
    const parts = found.filter(Boolean);
    const published = parts.filter((total) => total.wh !== null);
    const missing = names.filter((_, at) => (found[at]?.wh ?? null) === null);
    const sum = (totals, field) => totals.reduce((all, total) => all + Number(total[field]), 0);
    return {
      id: areaId([level, name]),
      parent: parent && areaId(parent),
      level,
      district: name,
      wh: published.length ? sum(published, "wh") : null,
      refusal: published.length ? null : "no_district",
      counted: sum(published.length ? published : parts, "counted"),
      enrolled: sum(parts, "enrolled"),
      parts,
      missing,
      unplaced,
      isPartial: missing.length + unplaced.length > 0,
    };
  });
}

/** Two levels may share a name. */
const areaId = ([level, name]) => `${level} ${name}`;

/** An area and those that it is in, the largest first. */
export const lineage = (byId, id) => (byId.has(id) ? [...lineage(byId, byId.get(id).parent), byId.get(id)] : []);
