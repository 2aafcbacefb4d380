// Strings become text nodes here. No code on this page parses HTML.

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) {
    throw new Error(`no element has the id ${id}`);
  }
  return element;
}

/**
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
export function createHtml(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
export function createSvg(tag, attributes, ...children) {
  return fillElement(
    document.createElementNS("http://www.w3.org/2000/svg", tag),
    attributes,
    children,
  );
}

/**
 * @param {Element} element
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
export function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.replaceChildren(...children);
  return element;
}

/**
 * Keeps the cells that are unchanged, so that an operator can select and copy their text.
 * @param {Element} tableBody
 * @param {Element[]} rows
 */
export function replaceRows(tableBody, rows) {
  if (rows.length !== tableBody.children.length) {
    tableBody.replaceChildren(...rows);
    return;
  }
  const cells = rows.flatMap((row) => [...row.children]);
  tableBody.querySelectorAll("td").forEach((oldCell, index) => {
    if (!oldCell.isEqualNode(cells[index])) {
      oldCell.replaceWith(cells[index]);
    }
  });
}
