// Polls the node for its report, turns counts into rates, and fills the page in.
import {count, drawChart, drawMap, drawTable, html} from "./draw.js";

const pollEvery = 2000, historySeconds = 3600;
const $ = id => document.getElementById(id);

let previous; // the last reply that had a report
let samples = [];
let lacksHistory = true; // whether the samples lack the time before the page was opened, or before the node restarted
let rates = new Map(); // of each node, since the previous report

// quantile takes the waits in a bucket to be spread evenly. It returns milliseconds.
function quantile(bounds, counts, q) {
  let rank = q * counts.reduce((a, b) => a + b, 0);
  if (!rank) return undefined;
  for (const [i, n] of counts.entries()) {
    const low = bounds[i - 1] ?? 0, high = bounds[i] ?? low;
    if (rank <= n) return 1000 * (low + (high - low) * rank / n);
    rank -= n;
  }
}

// samplesOf turns the periods that the nodes remember into samples, the oldest first.
function samplesOf({period_seconds: seconds, bounds_seconds: bounds, periods}, now) {
  return (periods ?? []).map(({counts, failures}, age) => ({
    time: now - (age + .5) * seconds, rate: counts.reduce((a, b) => a + b, 0) / seconds, failures: failures / seconds,
    p50: quantile(bounds, counts, .5), p99: quantile(bounds, counts, .99),
  })).reverse();
}

function takeSample(reply) {
  const seconds = (reply.millis - (previous?.millis ?? Infinity)) / 1000;
  const {history} = reply.report;
  if (history) samples = samplesOf(history, reply.millis / 1000);
  else if (seconds < 0) samples = []; // the node has restarted
  lacksHistory = !history && seconds < 0;
  if (seconds === 0) return;
  const before = new Map(seconds > 0 ? previous.report.nodes.map(n => [n.id, n.vitals]) : []);
  const sample = {time: reply.millis / 1000, rate: 0, failures: 0, catchUp: 0}, total = [];
  let bounds = [];
  rates = new Map();
  for (const {id, vitals} of reply.report.nodes) {
    const old = before.get(id);
    if (!vitals || old?.run !== vitals.run) continue;
    const counts = vitals.commits.counts.map((n, i) => n - old.commits.counts[i]);
    counts.forEach((n, i) => total[i] = (total[i] ?? 0) + n);
    bounds = vitals.commits.bounds_seconds;
    const rate = counts.reduce((a, b) => a + b, 0) / seconds;
    rates.set(id, {rate, p99: quantile(bounds, counts, .99)});
    sample.rate += rate;
    sample.failures += (vitals.failed_commits - old.failed_commits) / seconds;
    sample.catchUp += (vitals.catch_up_received_bytes - old.catch_up_received_bytes) / seconds;
  }
  previous = reply;
  if (seconds < 0) return;
  samples = [...samples.filter(s => s.time > sample.time - historySeconds), {...sample, p50: quantile(bounds, total, .5), p99: quantile(bounds, total, .99)}];
}

function size(bytes) {
  const unit = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** unit).toFixed(unit ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][unit]}`;
}
const millis = ms => ms === undefined ? "–" : `${ms < 10 ? ms.toFixed(1) : count(ms)} ms`;
const tinted = (tint, text) => html("span", {class: tint}, text);

function stateOf({live, leaving, sick, conditions = [], vitals}) {
  if (!live && !vitals) return tinted("bad", "● down");
  const kinds = conditions.map(c => c.kind).join(", ");
  if (kinds) return tinted(sick ? "bad" : "warn", sick ? `● sick: ${kinds}` : `● ${kinds}`);
  const state = vitals?.state ?? "no answer";
  return tinted(state === "ready" && !leaving ? "good" : "warn", `● ${state}${leaving ? ", leaving" : ""}`);
}

// warningsOf says what is wrong with the first few nodes that are up.
function warningsOf({nodes}) {
  return nodes.filter(n => n.conditions).slice(0, 10).map(({id, region, sick, conditions}) => {
    const verdict = sick ? "is sick, and gives up its leases" : "is in trouble, but keeps its leases";
    const reasons = conditions.map(c => `${c.kind} (${c.detail})`).join("; ");
    return html("p", {class: sick ? "bad" : "warn"}, `Node ${id}, in ${region}, ${verdict}: ${reasons}.`);
  });
}

// showHotspots joins the nodes' own lists.
function showHotspots(nodes) {
  const sum = (list, field) => list.reduce((total, item) => total + item[field], 0);
  const grouped = (field, by) => [...Map.groupBy(nodes.flatMap(n => n.vitals?.hotspots?.[field] ?? []), by).values()];
  const top = (list, field) => list.toSorted((a, b) => b[field] - a[field]).slice(0, 8);
  const rows = grouped("rows", r => `${r.table} ${r.key}`).map(same => ({...same[0], rate: sum(same, "writes_per_second")}));
  const statements = grouped("statements", s => s.text).map(same =>
    ({text: same[0].text, longest: Math.max(...same.map(s => s.longest_ms)), sessions: sum(same, "sessions")}));
  $("hot").hidden = $("slow").hidden = !rows.length && !statements.length;
  drawTable($("rows"), [
    ["Table", r => r.table], ["Key", r => r.key], ["Writes/s", r => count(r.rate), true],
    ["Commits", r => r.grouped ? "in groups" : "one by one"],
  ], top(rows, "rate"));
  $("groups").textContent = nodes.filter(n => n.vitals?.hot_rows).map(n =>
    `Node ${n.id}, in ${n.region}, commits transactions in groups. Contended rows: ${count(n.vitals.hot_rows)}.`,
  ).join(" ");
  drawTable($("statements"), [
    ["Statement", s => html("span", {title: s.text}, s.text)], ["Longest", s => millis(s.longest), true], ["Sessions", s => s.sessions.toFixed(1), true],
  ], top(statements, "longest"));
}

function show(report) {
  const {ranges, nodes, regions} = report, latest = samples.at(-1), live = nodes.filter(n => n.live).length;
  $("who").textContent = `Cluster ${report.cluster}, as seen by node ${report.from_node} (${report.state})`;
  $("answer").replaceChildren(tinted(report.survives_region_loss ? "good" : ranges.unavailable ? "bad" : "warn", report.verdict));
  $("warnings").replaceChildren(...warningsOf(report), ...(report.warnings ?? []).map(text => html("p", {class: "warn"}, text)));
  $("figures").replaceChildren(...[
    ["Commits a second", latest ? count(latest.rate) : "–"],
    ["Wait, 99th percentile", millis(latest?.p99)],
    ["Failures a second", latest ? count(latest.failures) : "–"],
    ["Live nodes", `${live} of ${nodes.length}`, live < nodes.length && "bad"],
    ["Ranges", count(ranges.total), ranges.unavailable ? "bad" : ranges.degraded && "warn"],
    ["Rows", size(ranges.bytes)],
  ].map(([name, value, tint]) => html("div", {}, html("h2", {}, name), html("b", {class: tint || ""}, value))));

  drawMap($("map"), regions, (a, b) => {
    const trips = nodes.map(n => n.vitals?.round_trip_ms[n.region === a ? b : n.region === b ? a : ""]).filter(ms => ms > 0);
    return trips.length ? Math.min(...trips) : undefined;
  });
  drawChart($("rate"), samples, ["rate"]);
  drawChart($("waits"), samples, ["p50", "p99"], true);

  $("trouble").hidden = ranges.healthy === ranges.total;
  Object.assign($("progress"), {max: ranges.total || 1, value: ranges.healthy});
  const {bytes_left: left, seconds_left: seconds} = report.catch_up;
  $("recovery").textContent = `${count(ranges.unavailable)} unavailable, ${count(ranges.degraded)} degraded` +
    (left ? `; ${size(left)} to catch up on` : "") + (seconds ? `, in about ${count(seconds)} s` : "") +
    (left && latest?.catchUp ? `, at ${size(latest.catchUp)}/s` : "");
  drawTable($("ranges"), [
    ["Table and keys", t => t.holds], ["Range", t => t.range],
    ["Why", t => tinted(t.unavailable ? "bad" : "warn", t.why)], ["On nodes", t => (t.replicas ?? []).join(", ")],
  ], report.troubled_ranges ?? []);

  showHotspots(nodes);
  drawTable($("nodes"), [
    ["Node", n => n.id], ["Region", n => n.region], ["State", stateOf], ["SQL address", n => n.sql_address],
    ["Replicas", n => count(n.replicas), true], ["Leases", n => count(n.leases), true],
    ["Commits/s", n => rates.has(n.id) ? count(rates.get(n.id).rate) : "–", true], ["Wait, p99", n => millis(rates.get(n.id)?.p99), true],
    ["Disk free", n => n.vitals ? size(n.vitals.disk_free_bytes) : "–", true],
    ["Orders transactions", n => !n.time_slots ? "" : n.live ? "yes" : tinted("bad", "not while down")],
    ["Version", n => n.vitals?.version ?? "–"],
  ], nodes.toSorted((a, b) => a.region.localeCompare(b.region) || a.id - b.id));
}

function showActions(regions, actions) {
  if (!actions.length || $("actions").childElementCount === regions.length) return;
  $("actions").replaceChildren(...regions.map(({name}) => html("span", {}, name, ...actions.map(action => {
    const button = html("button", {}, action);
    button.onclick = async () => {
      const response = await fetch(`api/regions/${encodeURIComponent(name)}/${encodeURIComponent(action)}`, {method: "POST"});
      if (!response.ok) complain(await response.text());
    };
    return button;
  }))));
}

function complain(problem) {
  Object.assign($("problem"), {hidden: !problem, textContent: problem});
  document.querySelector("main").classList.toggle("stale", !!problem);
}

async function poll() {
  try {
    const response = await fetch(lacksHistory ? "api/report?history" : "api/report", {signal: AbortSignal.timeout(5000)});
    if (!response.ok) throw new Error(await response.text());
    const reply = await response.json();
    if (!reply.report) throw new Error(reply.problem);
    takeSample(reply);
    show(reply.report);
    showActions(reply.report.regions, reply.actions);
    complain("");
  } catch (error) {
    complain(`No news from this node, so what follows is out of date: ${error.message}`);
  }
  setTimeout(poll, pollEvery);
}
poll();
