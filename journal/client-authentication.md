# Client authentication

Beyond loopback, every route needs authentication, including those added later, and a browser must be able to open the live page.

| Option | Verdict |
|---|---|
| A check in each route | Rejected: a new route would be open until someone remembers it. |
| Client certificates | Rejected: awkward in browsers and in load balancers. |
| A token in the query string, or a login page with a cookie | Rejected: the first ends up in logs and history, and the second needs sessions and public routes. |
| One bearer check before routing, plus Basic authentication for browsers | Chosen. |

The live page and the change feed were added afterwards, and were protected without a change. A browser attaches Basic
credentials to requests that other sites trigger, so they permit only `GET` and `HEAD`.

One thing failed: opened as `https://user:token@host/`, the page loaded in Chromium but showed no data, because `fetch` rejects
a relative URL whose base has credentials. It now resolves paths against `location.href`, which has none.
