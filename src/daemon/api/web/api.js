// The API client. The token stays in this tab's session storage.

const TOKEN_KEY = 'qfence-token';
const READ_TIMEOUT_MS = 5000;
const CHANGE_TIMEOUT_MS = 20000;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

// Rejects with an Error that has the `code` and `outcome` of the API's error document.
export async function sendRequest(method, path, body, headers = {}) {
  let content;
  try {
    const response = await fetch(`v1/${path}`, {
      method,
      headers: { Authorization: `Bearer ${encodeURI(getToken())}`, Prefer: 'check-headroom', ...headers },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(method === 'GET' ? READ_TIMEOUT_MS : CHANGE_TIMEOUT_MS),
    });
    content = await response.json();
  } catch {
    content = { error: { code: 'unreachable', outcome: 'unknown', message: `${location.host} does not answer` } };
  }
  if (content.error) {
    throw Object.assign(new Error(), content.error);
  }
  return content;
}

// Reads the serving host's own copy, which is at least as new as the latest status.
export function readLocal(path, parameters = {}) {
  const entries = Object.entries({ ...parameters, stale: true }).filter(([, value]) => value);
  return sendRequest('GET', `${path}?${new URLSearchParams(entries)}`);
}
