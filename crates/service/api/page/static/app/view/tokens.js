// Where the viewer enters the tokens that operators demand.

import { html, useRef } from "../../vendor/preact.js";
import { keepToken, tokenFor } from "../data/tokens.js";
import { Icon } from "./icon.js";

export function Tokens({ feed }) {
  const dialog = useRef();
  const open = () => {
    for (const [index, input] of dialog.current.querySelectorAll("input").entries()) input.value = tokenFor(feed.sources[index]);
    dialog.current.showModal();
  };
  const save = (event) => {
    event.preventDefault();
    for (const [index, input] of dialog.current.querySelectorAll("input").entries()) keepToken(feed.sources[index], input.value.trim());
    dialog.current.close();
  };
  const field = (source) => html`
    <label key=${`${source.key} ${source.url}`}>
      <span>${source.name} ${source.isLocked && html`<small class="warn">${tokenFor(source) ? "refuses this token" : "wants a token"}</small>`}</span>
      <input type="password" autocomplete="off" pattern="\\s*[!-~]*\\s*" title=${`Sent only to ${source.url}`} />
    </label>
  `;
  return html`
    <button class=${feed.sources.some((source) => source.isLocked) ? "warn" : null} aria-haspopup="dialog" onClick=${open}>
      <${Icon} name="key" />Tokens
    </button>
    <dialog ref=${dialog} class="tokens" aria-labelledby="tokens-title">
      <h2 id="tokens-title">Tokens</h2>
      <p>Some operators serve totals only to readers with a token. Each is sent to its own operator alone, and is
        forgotten when this tab closes. The page needs ${feed.committee.faults + 1} operators that answer.</p>
      <form onSubmit=${save}>
        ${feed.sources.map(field)}
        <div><button type="button" onClick=${() => dialog.current.close()}>Cancel</button><button>Save</button></div>
      </form>
    </dialog>
  `;
}
