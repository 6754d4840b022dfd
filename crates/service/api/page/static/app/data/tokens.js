// The bearer tokens that operators have given this viewer. They last until the tab is closed.
//
// Each is bound to an operator's key and address, so that no operator is shown another's, even after a handover.

const tokens = new Map();

const nameOf = ({ key, url }) => `token ${key} ${url}`;

export function tokenFor(source) {
  return tokens.get(nameOf(source)) ?? storage()?.getItem(nameOf(source)) ?? "";
}

export function keepToken(source, token) {
  tokens.set(nameOf(source), token);
  storage()?.setItem(nameOf(source), token);
}

/** A locked-down browser refuses even to be asked for it. */
function storage() {
  try {
    return sessionStorage;
  } catch {
    return null;
  }
}
