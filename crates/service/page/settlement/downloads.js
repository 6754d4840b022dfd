import { html, useState } from "../static/vendor/preact.js";
import { download } from "./office.js";

const FILES = {
  "invoices.csv": "A row for each line or total",
  "invoices.jsonl": "A line for each invoice",
  "reconciliation.csv": "By district and band",
};

export function Downloads({ day, hasInvoices }) {
  const [{ busy, error }, setState] = useState({});
  const start = (name) => {
    setState({ busy: name });
    download(day, name).then(() => setState({}), (error) => setState({ error }));
  };
  return html`
    <section class="card downloads">
      <h2>Downloads</h2>
      ${Object.entries(FILES).map(([name, contents]) => html`
        <div>
          <button disabled=${busy === name || (name.startsWith("invoices") && !hasInvoices)} onClick=${() => start(name)}>${name}</button>
          <span class="muted note">${contents}</span>
        </div>
      `)}
      ${error && html`<p class="bad" role="alert">The download failed: ${error.message}.</p>`}
    </section>
  `;
}
