/**
 * Returns the element with the given ID, which must be an instance of type.
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element #${id} is not a ${type.name}`);
  return element;
}

/**
 * Returns a new element. Strings become text, never markup.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...(Node | string)} children
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * Replaces the children of an element unless they are unchanged, which keeps focus and selection.
 * @param {string} id
 * @param {...(Node | string)} children
 */
export function setChildren(id, ...children) {
  const element = getElement(id, HTMLElement);
  const updated = createElement("div", {}, ...children);
  if (updated.innerHTML !== element.innerHTML) element.replaceChildren(...updated.childNodes);
}
