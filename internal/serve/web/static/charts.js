// Draws <series-charts>, whose data-series attribute holds an answer of /v1/series. The charts are in
// its shadow tree, so an update of the page changes only that attribute.

/* global uPlot */

/** Adds an element that fetches a file, and waits for it. */
const load = (parent, tag, properties) =>
  new Promise((onload, onerror) => parent.append(Object.assign(document.createElement(tag), properties, { onload, onerror })));

await load(document.head, "script", { src: location.origin + "/static/uPlot.iife.min.js" }).then(({ target }) => target.remove());

const height = 170;
const clock = uPlot.fmtDate("{HH}:{mm}");
const clockWithSeconds = uPlot.fmtDate("{HH}:{mm}:{ss}");
const date = uPlot.fmtDate("{D} {MMM}");
const inUTC = (seconds) => uPlot.tzDate(new Date(seconds * 1000), "Etc/UTC");
const tick = (seconds, every) => (seconds % 86400 === 0 ? date : every < 60 ? clockWithSeconds : clock)(inUTC(seconds));

// A line is a label, a colour of the page, and how to read a point.
const loss = ["Loss", "--named", (p) => (100 * p.lost) / p.sent];
const lossAnywhere = ["Loss anywhere on its paths", "--faint", (p) => (100 * p.lost_anywhere) / p.sent];
const delays = [["Round trip", "--limited", (p) => p.rtt_ms], ["Added delay", "--undetermined", (p) => p.added_ms && Math.max(p.added_ms, 0)]];

/** Returns uPlot's columns, with a null for each step that has no point, so that no line bridges a gap. */
function columns({ from, to, step_s: step, points }, lines) {
  const [first, end] = [from, to].map((time) => Date.parse(time) / 1000);
  const byTime = new Map(points.map((p) => [Date.parse(p.time) / 1000, p]));
  const times = Array.from({ length: Math.ceil((end - first) / step) }, (_, i) => first + i * step);
  return [times, ...lines.map(([, , read]) => times.map((time) => (byTime.has(time) ? read(byTime.get(time)) : null)))];
}

/** Returns the points that have no neighbour, and so would draw no line. */
const alone = ({ data }, line) => data[line].flatMap((y, i, all) => (y != null && all[i - 1] == null && all[i + 1] == null ? [i] : []));

/** Loads the page for the time that was dragged over, which may be stored more finely. */
function zoom(plot) {
  const { left, width } = plot.select;
  if (width < 8) return;
  const url = new URL(location.href);
  for (const [name, x] of [["from", left], ["to", left + width]]) url.searchParams.set(name, new Date(plot.posToVal(x, "x") * 1000).toISOString());
  url.hash = "past";
  location.assign(url);
}

class SeriesCharts extends HTMLElement {
  static observedAttributes = ["data-series"];
  #plots = [];

  async connectedCallback() {
    if (this.shadowRoot) return;
    await load(this.attachShadow({ mode: "open" }), "link", { rel: "stylesheet", href: location.origin + "/static/uPlot.min.css" });
    const series = JSON.parse(this.dataset.series);
    const losses = "lost_anywhere" in series.points[0] ? [lossAnywhere, loss] : [loss];
    this.#plots = [[losses, "%"], [delays, " ms"]].map(([lines, unit]) => {
      const box = this.shadowRoot.appendChild(document.createElement("div"));
      box.style.overflow = "hidden";
      const plot = new uPlot(this.#options(lines, unit, box.clientWidth), columns(series, lines), box);
      new ResizeObserver(() => plot.setSize({ width: box.clientWidth, height })).observe(box);
      return { plot, lines };
    });
  }

  attributeChangedCallback(_name, _old, text) {
    for (const { plot, lines } of this.#plots) plot.setData(columns(JSON.parse(text), lines));
  }

  #options(lines, unit, width) {
    const colour = (name) => () => getComputedStyle(this).getPropertyValue(name);
    const axis = { stroke: colour("--faint"), grid: { stroke: colour("--rule"), width: 1 }, ticks: { show: false } };
    return {
      width,
      height,
      tzDate: inUTC,
      padding: [12, 30, 0, 0],
      cursor: { y: false, drag: { setScale: false }, sync: { key: "past", filters: { pub: (type) => type === "mousemove" } } },
      hooks: { setSelect: [zoom] },
      scales: { y: { range: (_plot, _least, most) => [0, Math.max(most * 1.1, 1)] } },
      axes: [
        { ...axis, size: 28, space: 64, values: (_plot, times, _axis, _space, every) => times.map((time) => tick(time, every)) },
        { ...axis, size: 56, values: (_plot, levels) => levels.map((level) => level + unit) },
      ],
      series: [
        { label: "UTC", value: "{YYYY}-{MM}-{DD} {HH}:{mm}:{ss}" },
        ...lines.map(([label, name]) => ({
          label,
          stroke: colour(name),
          width: 1.5,
          points: { show: false, filter: alone, fill: colour(name) },
          value: (_plot, y) => (y == null ? "--" : y.toFixed(2) + unit),
        })),
      ],
    };
  }
}

customElements.define("series-charts", SeriesCharts);
