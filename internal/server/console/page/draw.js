// The pictures of the console. Everything is built as elements, never as markup, so no name can inject any.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) => fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const count = n => Math.round(n).toLocaleString("en-US");

// drawTable takes columns of [heading, cell of a row, whether it is a number].
export function drawTable(table, columns, rows) {
  const style = numeric => numeric ? {class: "number"} : {};
  table.replaceChildren(
    html("tr", {}, ...columns.map(([heading, , numeric]) => html("th", style(numeric), heading))),
    ...rows.map(row => html("tr", {}, ...columns.map(([, cell, numeric]) => html("td", style(numeric), cell(row))))));
}

// drawMap puts the regions on a ring. trip(a, b) is in milliseconds, or undefined.
export function drawMap(map, regions, trip) {
  const places = regions.map((region, i) => {
    const angle = 2 * Math.PI * i / regions.length, spread = regions.length > 1 ? 1 : 0;
    return {region, x: 320 + 245 * spread * Math.sin(angle), y: 228 - 175 * spread * Math.cos(angle)};
  });
  const lines = [], labels = [];
  places.forEach((a, i) => places.slice(i + 1).forEach(b => {
    const down = !a.region.live || !b.region.live, ms = trip(a.region.name, b.region.name);
    lines.push(svg("line", {x1: a.x, y1: a.y, x2: b.x, y2: b.y, class: down ? "bad" : ""}));
    if (!down && ms !== undefined) labels.push(svg("text", {x: (a.x + b.x) / 2, y: (a.y + b.y) / 2, class: "trip"}, ms < 10 ? ms.toFixed(1) : count(ms)));
  }));
  const boxes = places.map(({region, x, y}) => svg("g", {class: region.live === region.nodes ? "good" : region.live ? "warn" : "bad"},
    svg("rect", {x: x - 72, y: y - 41, width: 144, height: 82, rx: 10}),
    svg("text", {x, y: y - 25, class: "name"}, region.name),
    svg("text", {x, y: y - 6}, `${region.live} of ${region.nodes} nodes live`),
    svg("text", {x, y: y + 10}, `${count(region.leases)} leases`),
    svg("text", {x, y: y + 26}, `${count(region.replicas)} replicas`)));
  map.replaceChildren(...lines, ...labels, ...boxes);
}

// drawChart draws one line for each field of the samples, which have a time in seconds. An undefined value is a gap.
// A logarithmic chart runs from 1 to 10,000, so that one failover does not flatten all the rest.
export function drawChart(chart, samples, fields, logarithmic) {
  const left = 52, right = 620, top = 10, bottom = 165;
  const now = samples.at(-1)?.time ?? 0, covered = now - (samples[0]?.time ?? 0);
  const unit = covered > 240 ? 240 : 60, span = unit * Math.max(1, Math.ceil(covered / unit)); // so that the marks are whole
  const highest = Math.max(4, ...samples.flatMap(s => fields.map(f => s[f] ?? 0)));
  const power = 10 ** Math.floor(Math.log10(highest / 4)), step = power * [1, 2, 5, 10].find(m => 4 * m * power >= highest);
  const x = time => right - (now - time) / span * (right - left);
  const y = value => bottom - (logarithmic ? Math.log10(Math.max(1, value)) : value / step) / 4 * (bottom - top);
  const parts = [];
  for (let i = 0; i <= 4; i++) {
    const ago = span * i / 4, mark = logarithmic ? 10 ** i : i * step;
    parts.push(svg("line", {x1: left, x2: right, y1: y(mark), y2: y(mark)}),
      svg("text", {x: left - 8, y: y(mark), class: "axis"}, count(mark)),
      svg("text", {x: x(now - ago), y: bottom + 16}, !ago ? "now" : span > 240 ? `−${ago / 60} min` : `−${ago} s`));
  }
  fields.forEach((field, line) => {
    const d = samples.map((s, i) => s[field] === undefined ? "" : `${samples[i - 1]?.[field] === undefined ? "M" : "L"}${x(s.time)} ${y(s[field])}`);
    parts.push(svg("path", {d: d.join(""), class: line ? "second" : "first"}));
  });
  chart.replaceChildren(...parts);
}
