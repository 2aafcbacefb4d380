// The service graph has three rows: swappable modules, services and fixed modules.

import { createSvg, fillElement, getElement } from "./dom.js";
import { formatEnum } from "./format.js";

const NODE_HEIGHT = 26;
const NODE_GAP = 8;
const ROW_DISTANCE = 92;
const CHARACTER_WIDTH = 6.2;
const NODE_PADDING = 18;

/** @type {Record<string, string>} */
const MODULE_CLASSES = {
  FIXED: "neutral",
  ACTIVE: "accent",
  TRIAL: "marker trial",
  RETIRING: "neutral trial",
};

let renderedJson = "";

/** @param {PageState} state */
export function renderGraph(state) {
  const { swap } = state.report.diagnostics;
  const isDelegate = state.report.diagnostics.modules.some((module) => module.state !== "FIXED");
  getElement("graph-note").hidden = isDelegate;
  const modules = [
    ...state.report.diagnostics.modules,
    ...(isDelegate ? [] : state.report.status.modules.flatMap(listUnboundModules)),
  ];
  const json = JSON.stringify(modules);
  if (json === renderedJson) {
    return;
  }
  renderedJson = json;
  const fixed = modules.filter((module) => module.state === "FIXED");
  const providers = fixed.filter((module) => module.provided_services.length > 0);
  const consumers = fixed.filter((module) => module.provided_services.length === 0);
  // A trial's private copies of services and of fixed modules are merged with their originals.
  const isInSwap = (/** @type {string} */ name) =>
    swap?.modules.some((spec) => [spec, ...spec.components].some((part) => part.name === name));
  const swappable = modules
    .filter(({ state, name }) => (state === "TRIAL" ? isInSwap(name) : state !== "FIXED"))
    .sort((a, b) =>
      listProvided([a])
        .join()
        .localeCompare(listProvided([b]).join()),
    );
  const middleIndex = Math.floor(providers.length / 2);
  const services = new Set(listProvided(providers.toSpliced(middleIndex, 0, ...swappable)));

  const serviceNodes = new Map(
    [...services].map((name) => [name, createNode(name, "service neutral")]),
  );
  const moduleNodes = [...swappable, ...providers.toSpliced(middleIndex, 0, ...consumers)].map(
    (module) => ({
      ...createModuleNode(module),
      module,
    }),
  );
  const rows = [
    moduleNodes.slice(0, swappable.length),
    [...serviceNodes.values()],
    moduleNodes.slice(swappable.length),
  ];
  const width = Math.max(...rows.map(measureRow));
  rows.forEach((row, index) => positionRow(row, index, index === 0 ? measureRow(row) : width));
  const edges = moduleNodes.flatMap((node) => {
    const boundNames = [...node.module.provided_services, ...node.module.intercepted_services];
    return [...node.module.required_services, ...boundNames].flatMap((name) => {
      const service = serviceNodes.get(removeScope(name));
      return service ? [drawEdge(node, service, boundNames.includes(name))] : [];
    });
  });
  const viewBox = `${-width / 2} ${-NODE_HEIGHT} ${width} ${2 * (ROW_DISTANCE + NODE_HEIGHT)}`;
  fillElement(getElement("graph"), { viewBox }, [...edges, ...rows.flat().map(drawNode)]);
  // A wide graph scrolls, and a narrow one is not enlarged, so its labels keep their size.
  getElement("graph").style.width = `${width}px`;
  const scroller = /** @type {HTMLElement} */ (getElement("graph").parentElement);
  scroller.scrollLeft ||= (width - scroller.clientWidth) / 2;
}

/**
 * Only the delegate knows the bindings of the modules that it runs.
 * @param {ModuleSpec} spec
 * @returns {ModuleBindings[]}
 */
function listUnboundModules(spec) {
  return [spec, ...spec.components].map(({ name }) => ({
    name,
    state: "ACTIVE",
    provided_services: [],
    intercepted_services: [],
    required_services: [],
  }));
}

/** @param {string} serviceName */
function removeScope(serviceName) {
  return serviceName.slice(serviceName.lastIndexOf("/") + 1);
}

/** @param {ModuleBindings[]} modules */
function listProvided(modules) {
  return modules.flatMap((module) => module.provided_services.map(removeScope));
}

/** @param {ModuleBindings} module */
function createModuleNode({ name: moduleName, state, intercepted_services }) {
  const name = intercepted_services.length > 0 ? `${moduleName} (interceptor)` : moduleName;
  const isTransient = state === "TRIAL" || state === "RETIRING";
  return createNode(isTransient ? `${name} (${formatEnum(state)})` : name, MODULE_CLASSES[state]);
}

/**
 * @param {string} label
 * @param {string} className
 * @returns {GraphNode}
 */
function createNode(label, className) {
  const width = label.length * CHARACTER_WIDTH + NODE_PADDING;
  return { label, className, width, x: 0, y: 0, edges: [] };
}

/** @param {GraphNode[]} nodes */
function measureRow(nodes) {
  return nodes.reduce((sum, node) => sum + node.width + NODE_GAP, 0);
}

/**
 * Spreads the nodes over rowWidth, centered on x = 0.
 * @param {GraphNode[]} nodes
 * @param {number} rowIndex
 * @param {number} rowWidth
 */
function positionRow(nodes, rowIndex, rowWidth) {
  const gap = NODE_GAP + (rowWidth - measureRow(nodes)) / nodes.length;
  let startX = (gap - rowWidth) / 2;
  for (const node of nodes) {
    node.x = startX + node.width / 2;
    node.y = rowIndex * ROW_DISTANCE;
    startX += node.width + gap;
  }
}

/**
 * @param {GraphNode} module
 * @param {GraphNode} service
 * @param {boolean} isBinding
 */
function drawEdge(module, service, isBinding) {
  const offset = (Math.sign(service.y - module.y) * NODE_HEIGHT) / 2;
  const middleY = (module.y + service.y) / 2;
  const edge = createSvg("path", {
    class: `${module.className} ${isBinding ? "binding" : ""}`,
    d: `M${module.x},${module.y + offset} C${module.x},${middleY} ${service.x},${middleY} ${service.x},${service.y - offset}`,
  });
  module.edges.push(edge);
  service.edges.push(edge);
  return edge;
}

/** @param {GraphNode} node */
function drawNode({ label, className, width, x, y, edges }) {
  const group = createSvg(
    "g",
    { class: className, transform: `translate(${x} ${y})`, tabindex: 0 },
    createSvg("rect", { x: -width / 2, y: -NODE_HEIGHT / 2, width, height: NODE_HEIGHT, rx: 4 }),
    createSvg("text", { y: 4, "text-anchor": "middle" }, label),
  );
  const highlightByEvent = { pointerenter: true, pointerleave: false, focus: true, blur: false };
  for (const [type, isHighlighted] of Object.entries(highlightByEvent)) {
    group.addEventListener(type, () =>
      edges.forEach((edge) => edge.classList.toggle("highlighted", isHighlighted)),
    );
  }
  return group;
}
