// A redirect keeps its request's fragment, so the login leads to the page that was asked for.
addEventListener("submit", ({ target }) => (target.action = `login${location.hash}`));
