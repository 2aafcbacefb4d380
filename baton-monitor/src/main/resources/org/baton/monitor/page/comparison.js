// The figures of the last swap that has compared its modules with their predecessors.
import { createHtml, getElement, replaceRows } from "./dom.js";
import { formatEnum, formatMillis } from "./format.js";

/** @param {PageState} state */
export function renderComparison(state) {
  const swap = state.report.status.swaps.findLast(({ comparisons }) => comparisons.length > 0);
  getElement("comparison").hidden = !swap;
  if (swap) {
    getElement("comparison-outcome").textContent = `${formatEnum(swap.state)} ${swap.reason}`;
    const rows = swap.comparisons
      .flatMap(listRows)
      .map((cells) => createHtml("tr", {}, ...cells.map((cell) => createHtml("td", {}, cell))));
    replaceRows(getElement("comparison-rows"), rows);
  }
}

/**
 * @param {ModuleComparison} comparison
 * @returns {string[][]} a label, the current module's figure and the candidate's
 */
function listRows({ kind, duration_millis, current, candidate, uploads }) {
  /**
   * @param {string} label
   * @param {(figures: ModuleFigures) => string} formatCell
   */
  const createRow = (label, formatCell) => [label, formatCell(current), formatCell(candidate)];
  /** @param {"p50_micros" | "p99_micros"} key */
  const formatDelay = (key) => (/** @type {ModuleFigures} */ figures) =>
    formatMillis(figures.sample_count > 0 ? figures[key] / 1000 : null);
  return [
    createRow(`${formatEnum(kind)}, for ${formatMillis(duration_millis)}`, (it) => it.module),
    ...(kind === "FAILURE_DETECTOR"
      ? [createRow("false suspicions", (it) => `${it.false_suspicion_count}`)]
      : [
          createRow("delay p50", formatDelay("p50_micros")),
          createRow("delay p99", formatDelay("p99_micros")),
        ]),
    createRow("CPU time per second", (it) => formatMillis(it.cpu_micros_per_second / 1000)),
    createRow("frames per second", (it) => `${it.frames_per_second}`),
    ...uploads.map((upload) => [
      `upload of ${upload.node}`,
      ...[upload.current_bytes_per_second, upload.candidate_bytes_per_second].map(
        (bytesPerSecond) => `${(bytesPerSecond / 1e6).toFixed(2)} MB/s`,
      ),
    ]),
  ];
}
