import { createHtml, createSvg, getElement } from "./dom.js";
import {
  formatCompact,
  formatCount,
  formatEnum,
  formatMillis,
  formatNames,
  formatTime,
} from "./format.js";

const MARGIN = { left: 52, right: 8, top: 18, bottom: 30 };
const VALUE_TICK_COUNT = 4;
const TIME_TICK_COUNT = 4;
const LABEL_CHARACTER_WIDTH = 6.5;

/** A line breaks between samples that are further apart, so a pause does not look like traffic. */
const MAX_SAMPLE_GAP_MILLIS = 2500;

/** @type {Chart[]} */
const CHARTS = [
  {
    id: "throughput",
    emptyText: "no samples yet",
    formatTick: formatCompact,
    createScale: createLinearScale,
    series: [
      {
        key: "messages_per_second",
        tone: "accent",
        formatValue: (value) => `${formatCount(value)} messages/s`,
      },
    ],
  },
  {
    id: "latency",
    emptyText: "no send was accepted",
    formatTick: formatMillis,
    createScale: createLogarithmicScale,
    series: [
      { key: "p50_millis", tone: "accent", formatValue: (value) => `p50 ${formatMillis(value)}` },
      { key: "p99_millis", tone: "warning", formatValue: (value) => `p99 ${formatMillis(value)}` },
    ],
  },
];

/** @type {number | undefined} */
let pointerX;

/** @param {() => void} onChange */
export function trackPointer(onChange) {
  for (const svg of CHARTS.map((chart) => getElement(chart.id))) {
    svg.addEventListener("pointermove", (event) => {
      pointerX = event.clientX - svg.getBoundingClientRect().left;
      onChange();
    });
    svg.addEventListener("pointerleave", () => {
      pointerX = undefined;
      onChange();
    });
  }
}

/** @param {PageState} state */
export function renderCharts(state) {
  const rangeSeconds = Number(/** @type {HTMLSelectElement} */ (getElement("time-range")).value);
  CHARTS.forEach((chart) => renderChart(chart, state, state.time_millis - rangeSeconds * 1000));
}

/**
 * @param {Chart} chart
 * @param {PageState} state
 * @param {number} startMillis
 */
function renderChart(chart, state, startMillis) {
  const svg = getElement(chart.id);
  const samples = state.samples.filter((sample) => sample.time_millis >= startMillis);
  const values = samples.flatMap((sample) => chart.series.map(({ key }) => sample[key] ?? 0));
  const plot = createPlot(
    svg,
    startMillis,
    state.time_millis,
    chart.createScale(Math.max(VALUE_TICK_COUNT, ...values)),
  );
  /** @param {Sample} sample */
  const getDistance = (sample) => Math.abs(plot.toX(sample.time_millis) - (pointerX ?? plot.right));
  const selected = samples.toSorted((a, b) => getDistance(a) - getDistance(b)).at(0);
  svg.replaceChildren(
    ...drawAxes(plot, chart.formatTick),
    ...drawSwapMarkers(plot, state.report.diagnostics.events),
    ...chart.series.map((series) => drawSeries(plot, series, samples)),
  );
  const readout = getElement(`${chart.id}-value`);
  const readings = chart.series.flatMap(({ key, tone, formatValue }) => {
    const value = selected?.[key] ?? null;
    return value === null
      ? []
      : [createHtml("span", { class: `series ${tone}` }, formatValue(value)), " "];
  });
  readout.replaceChildren(...(readings.length ? readings : [chart.emptyText]));
  if (selected && pointerX !== undefined) {
    svg.append(drawVerticalLine(plot, plot.toX(selected.time_millis), "neutral"));
    readout.append(` at ${formatTime(selected.time_millis)}`);
  }
}

/**
 * @param {number} maxValue
 * @returns {Scale}
 */
function createLinearScale(maxValue) {
  const minStep = maxValue / VALUE_TICK_COUNT;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  const stepCount = Math.ceil(maxValue / step);
  return {
    ticks: Array.from({ length: stepCount + 1 }, (_, index) => index * step),
    toFraction: (value) => value / (stepCount * step),
  };
}

/**
 * Starts at 1. One outlier then does not flatten the other values.
 * @param {number} maxValue
 * @returns {Scale}
 */
function createLogarithmicScale(maxValue) {
  const decadeCount = Math.ceil(Math.log10(maxValue));
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** index),
    toFraction: (value) => Math.log10(Math.max(value, 1)) / decadeCount,
  };
}

/**
 * @param {Element} svg
 * @param {number} startMillis
 * @param {number} endMillis
 * @param {Scale} scale
 * @returns {Plot}
 */
function createPlot(svg, startMillis, endMillis, { ticks, toFraction }) {
  const right = svg.clientWidth - MARGIN.right;
  const bottom = svg.clientHeight - MARGIN.bottom;
  return {
    startMillis,
    endMillis,
    right,
    bottom,
    ticks,
    toX: (millis) =>
      MARGIN.left + ((millis - startMillis) / (endMillis - startMillis)) * (right - MARGIN.left),
    toY: (value) => bottom - toFraction(value) * (bottom - MARGIN.top),
  };
}

/**
 * @param {Plot} plot
 * @param {(value: number) => string} formatTick
 */
function drawAxes(plot, formatTick) {
  const elements = plot.ticks.flatMap((value) => {
    const y = plot.toY(value);
    return [
      createSvg("line", { x1: MARGIN.left, x2: plot.right, y1: y, y2: y }),
      createSvg("text", { x: MARGIN.left - 6, y: y + 4, "text-anchor": "end" }, formatTick(value)),
    ];
  });
  const stepMillis = (plot.endMillis - plot.startMillis) / TIME_TICK_COUNT;
  const firstMillis = Math.ceil(plot.startMillis / stepMillis) * stepMillis;
  for (let millis = firstMillis; millis < plot.endMillis; millis += stepMillis) {
    const x = plot.toX(millis);
    elements.push(
      drawVerticalLine(plot, x, ""),
      createSvg("text", { x, y: plot.bottom + 16, "text-anchor": "end" }, formatTime(millis)),
    );
  }
  return elements;
}

/**
 * Marks each swap's outcome. Where labels would overlap, the newer swap gets its label.
 * @param {Plot} plot
 * @param {GroupEvent[]} events
 */
function drawSwapMarkers(plot, events) {
  const elements = [];
  let lastLabelStartX = Infinity;
  for (const { kind, swap, age_millis } of events.toReversed()) {
    const x = plot.toX(plot.endMillis - age_millis);
    if (!swap || kind === "SWAP_PHASE" || x < MARGIN.left) {
      continue;
    }
    const isCompleted = kind === "SWAP_COMPLETED";
    const className = isCompleted ? "marker" : "marker critical";
    const label = formatNames(swap.modules) + (isCompleted ? "" : ` (${formatEnum(swap.state)})`);
    elements.push(drawVerticalLine(plot, x, className));
    if (x < lastLabelStartX) {
      elements.push(
        createSvg("text", { class: className, x, y: MARGIN.top - 6, "text-anchor": "end" }, label),
      );
      lastLabelStartX = x - label.length * LABEL_CHARACTER_WIDTH;
    }
  }
  return elements;
}

/**
 * @param {Plot} plot
 * @param {Series} series
 * @param {Sample[]} samples
 */
function drawSeries(plot, { key, tone }, samples) {
  let path = "";
  let previousMillis = -Infinity;
  for (const { [key]: value, time_millis } of samples) {
    if (value !== null) {
      const point = `${plot.toX(time_millis)},${plot.toY(value)}`;
      path += time_millis - previousMillis > MAX_SAMPLE_GAP_MILLIS ? `M${point}h0` : `L${point}`;
      previousMillis = time_millis;
    }
  }
  return createSvg("path", { class: `series ${tone}`, d: path });
}

/**
 * @param {Plot} plot
 * @param {number} x
 * @param {string} className
 */
function drawVerticalLine(plot, x, className) {
  return createSvg("line", { class: className, x1: x, x2: x, y1: MARGIN.top, y2: plot.bottom });
}
