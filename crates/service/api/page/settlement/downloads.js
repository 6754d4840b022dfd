import { html, useState } from "../static/vendor/preact.js";
import { download } from "./office.js";

const FILES = {
  "invoices.csv": "A row for each line or total",
  "invoices.jsonl": "A line for each invoice",
  "reconciliation.csv": "By district and band",
};

/** `answeredMs` is when the office last answered anything. */
export function Downloads({ day, hasInvoices, answeredMs }) {
  const [{ busy, error, failedMs }, setState] = useState({});
  const start = (name) => {
    setState({ busy: name });
    download(day, name).then(() => setState({}), (error) => setState({ error, failedMs: Date.now() }));
  };
  const isBack = error && !error.status && answeredMs > failedMs;
  return html`
    <section class="card downloads">
      <h2>Downloads</h2>
      ${Object.entries(FILES).map(([name, contents]) => html`
        <div>
          <button disabled=${busy === name || (name.startsWith("invoices") && !hasInvoices)} onClick=${() => start(name)}>${name}</button>
          <span class="muted note">${contents}</span>
        </div>
      `)}
      ${isBack && html`<p class="muted" role="status">The office answers again, so try the download once more.</p>`}
      ${error && !isBack && html`<p class="bad" role="alert">The download failed: ${error.message}.</p>`}
    </section>
  `;
}
