// Builds the page. Strings become text nodes, so nothing that a node reports is ever read as markup.

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children.flat());
  return made;
}

export const span = (className, ...children) => element("span", { className }, ...children);
export const note = (text) => element("p", { className: "faint" }, text);
export const counted = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
export const clock = (micros) => new Date(micros / 1000).toISOString().replace("T", " ").replace("Z", "");

export function table(headings, rows) {
  const row = (tag, cells) => element("tr", {}, cells.map((cell) => element(tag, {}, cell)));
  return element("table", {}, row("th", headings), rows.map((cells) => row("td", cells)));
}

export function folded(id, summary, body) {
  const open = document.getElementById(id)?.open ?? false;
  return element("details", { id, open }, element("summary", {}, summary), body);
}

// Leaves a part alone if it is unchanged, which keeps the reader's selection and focus.
export function fill(id, ...children) {
  const part = document.getElementById(id);
  const next = part.cloneNode();
  next.append(...children.flat());
  if (!next.isEqualNode(part)) part.replaceWith(next);
}

export function grouped(items, keyOf) {
  const groups = new Map();
  for (const item of items) {
    const key = keyOf(item);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(item);
  }
  return groups;
}
