// @ts-check
// Keeps a live page current by changing only what differs, since a reload would
// lose a click, a selection or a navigation that was under way. The warning of a
// lost server is not drawn here: the style shows it unless each update puts it off.

const everyMs = 2000;
const patienceMs = 8000;

/**
 * @param {Node} shown
 * @param {Node} fresh Its nodes may be taken.
 * @returns {void}
 */
function patch(shown, fresh) {
  if (shown.nodeName !== fresh.nodeName) {
    shown.parentNode?.replaceChild(fresh, shown);
  } else if (shown instanceof Element && fresh instanceof Element) {
    patchElement(shown, fresh);
  } else if (shown.nodeValue !== fresh.nodeValue) {
    shown.nodeValue = fresh.nodeValue;
  }
}

/**
 * @param {Element} shown
 * @param {Element} fresh
 * @returns {void}
 */
function patchElement(shown, fresh) {
  for (const name of shown.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    if (shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  }
  const old = [...shown.childNodes];
  const wanted = [...fresh.childNodes];
  wanted.forEach((child, i) => (i < old.length ? patch(old[i], child) : shown.append(child)));
  old.slice(wanted.length).forEach((child) => child.remove());
}

/** @returns {void} */
function drawCharts() {
  if (document.querySelector("series-charts")) import(location.origin + "/static/charts.js").catch(console.warn);
}

/** @returns {Promise<void>} */
async function update() {
  const response = await fetch(location.origin + location.pathname + location.search, { signal: AbortSignal.timeout(patienceMs) });
  if (response.status === 401) return location.reload();
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html");
  // What a proxy says in the node's place is no update. Nor may a link change while it is pressed.
  if (!fresh.getElementById("outdated") || document.querySelector("a:active, button:active")) return;
  document.title = fresh.title;
  patch(document.body, fresh.body);
  drawCharts();
  for (const expiry of document.getAnimations()) expiry.currentTime = 0;
}

/**
 * @param {HTMLElement} button
 * @returns {Promise<void>}
 */
async function copy(button) {
  // Safari allows the write only during the click, so it is given the text to come.
  const text = fetch(location.origin + button.dataset.from).then(async (response) => {
    if (!response.ok) throw new Error(response.statusText);
    return new Blob([await response.text()], { type: "text/plain" });
  });
  await navigator.clipboard.write([new ClipboardItem({ "text/plain": text })]);
}

document.onclick = ({ target }) => {
  if (!(target instanceof HTMLElement) || target.id !== "copy") return;
  copy(target).then(() => "Copied", () => "Not copied: open the report").then((outcome) => (target.textContent = outcome));
};

drawCharts();
while (document.body.classList.contains("live")) {
  // A hidden tab's timers are slowed, so coming back to it ends the wait.
  await new Promise((wake) => {
    setTimeout(wake, everyMs);
    document.onvisibilitychange = wake;
  });
  await update().catch(console.warn);
}
