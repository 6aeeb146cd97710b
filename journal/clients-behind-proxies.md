# Clients behind proxies

## Problem

A gateway forwarded a hold and then answered 504 with a JSON body. The hedging sample returned that body as the result, or threw it as
invalid input, although the seat was held. Behind nginx with a default cache lifetime, a sold seat read as free.

## Telling a replica's response from a proxy's

| Option | Assessment |
|---|---|
| Check the body's shape and the echoed request ID | Works for results. An error is `{"error": "..."}`, which gateways send too, and a gRPC error has no body |
| Treat every error as unknown | Invalid input would be retried until the timeout, and its message lost |
| A header, and a gRPC trailer | On main. The Node.js and Python clients also compare the request ID |

gRPC answers an unknown method before any interceptor runs, so a fallback registry passes those calls through them. The cost: a new
client takes the errors of an older replica for a proxy's, so replicas are upgraded first.

## Retries in the proxy

Request IDs make a command safe to repeat, so letting the proxy retry a POST looked free. It is not: if the first replica executes the
command and the second refuses it, the client sees only the refusal, and concludes that nothing happened. Both configurations retry
only connections that never opened.

## One name for all certificates

nginx verifies a single name for a whole upstream group, and version 1.22 matches no IP address. The alternatives were a server block
per replica, or no verification. Every replica certificate now also has `replica.seatlog.internal`; trust still rests on the cluster's own authority.

## HTTP for the Node.js and Python clients

gRPC would add a native or a large dependency, and generated code. HTTP needs only the standard libraries, and passes any proxy. It
costs a replica much more per command than a batched stream, so peak load belongs to the Java client.

The Python client runs each attempt on a thread, since hedging needs two open requests and the standard library has no asynchronous HTTP client.
