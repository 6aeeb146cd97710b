# HTTP requests with unusual but valid forms

**Found by** an independent tester (a model), on the build d081118.

| Symptom | Cause | Fix |
|---|---|---|
| A rejected `HEAD` got a body | Only the routes omitted it | `HttpConnection.rejectRequest` omits it too |
| `/health/ready?x` got 401 | The token check compared the whole target, and the router its path | `ClientSecurity.isReadinessRequest` |
| An absolute target got 404, and a missing `Host` was accepted | Netty applies neither rule | `RequestTarget` |
| XML or a compressed body got "not valid JSON" | Nothing read the declared format | 415, which names the header |
| Errors named the JSON parser's classes and options | Its message was passed on | The message has the offset and the text before it |

Requiring `application/json` was rejected: the documented `curl -d` declares a form. So 415 is only given for a body that is invalid anyway.

**Cost.** An HTTP/1.1 request without `Host` now gets 400.

**Test.** `HttpApiTest`, and `ClientSecurityTest.httpProtectsEveryPathButReadiness`.
