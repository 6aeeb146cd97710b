openapi: 3.1.0
info:
  title: seatlog
  version: 0.6.0
  description: >-
    Every replica serves every operation. A response without the header Seatlog-Response is a proxy's, and means that the
    outcome is unknown, whatever its status. Retry with the same requestId on any replica. The scope admin includes all others.
    An unknown field or query parameter is an error. See docs/api.md and docs/catalog.md.
servers:
  - url: http://127.0.0.1:7000
# The examples run in this order.
paths:
  /v1/commands:
    post:
      operationId: submitSeatCommand
      summary: Change numbered seats. A refund needs the scope refund, and every other operation sell.
      security: [token: [sell], token: [refund]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SeatCommand"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, operation: hold, seats: [1, 2], owner: 42, ttlMs: 600000}
      responses:
        "200": {$ref: "#/components/responses/SeatResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/seats/{seat}:
    get:
      operationId: getSeat
      summary: Read a numbered seat linearizably.
      security: [token: [read]]
      parameters:
        - {name: seat, in: path, required: true, example: 1, schema: {type: integer}}
      responses:
        "200":
          description: OK
          headers:
            Cache-Control: {schema: {enum: [no-store]}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Seat"}}}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/seat-map:
    get:
      operationId: getSeatMap
      summary: "Read the numbered seats, possibly stale: 2 bits each from the lowest, with 0 for free, 1 for held and 2 for sold."
      security: [token: [read]]
      parameters:
        - {name: firstSeat, in: query, description: "Default: 0.", schema: {type: integer}}
        - {name: seatCount, in: query, description: "Default: all following seats.", schema: {type: integer}}
      responses:
        "200":
          description: OK
          headers:
            Cache-Control: {schema: {enum: [max-age=1, no-cache]}}
            Seatlog-First-Seat: {schema: {type: integer}}
            Seatlog-Seat-Count: {schema: {type: integer}}
            Seatlog-As-Of-Ms: {schema: {type: integer, format: int64}}
            Seatlog-Staleness-Ms: {schema: {type: integer, format: int64}}
            Seatlog-Cursor: {schema: {type: string}}
          content: {application/octet-stream: {}}
        "304": {description: The ETag in If-None-Match is still current.}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    post:
      operationId: createEvent
      summary: Create an event.
      security: [token: [catalog]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/CreateEvent"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, eventId: 7, state: CLOSED, limitGroup: 3, ticketLimit: 8, sections: [{kind: SEATED, capacity: 400, rowLength: 20}]}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events/{eventId}/open:
    parameters: [$ref: "#/components/parameters/eventId"]
    post:
      operationId: openEvent
      summary: Start the sale, now or at opensAtMs.
      security: [token: [catalog]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/OpenEvent"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, version: 1}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events/{eventId}/block:
    parameters: [$ref: "#/components/parameters/eventId"]
    post:
      operationId: blockSeats
      summary: Reserve seats for a channel.
      security: [token: [catalog]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChangeChannel"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, channel: press, items: [{section: 0, firstSeat: 380, count: 20}]}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events/{eventId}/unblock:
    parameters: [$ref: "#/components/parameters/eventId"]
    post:
      operationId: unblockSeats
      summary: Return a channel's seats to the public sale.
      security: [token: [catalog]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChangeChannel"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, channel: press, items: [{section: 0, firstSeat: 380, count: 20}]}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports:
    post:
      operationId: importCarts
      summary: Load sold carts. Each succeeds or fails by itself.
      security: [token: [catalog]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ImportCarts"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, carts: [{cartId: 8, owner: 42, items: [{event: 7, section: 0, firstSeat: 100, count: 2}]}]}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/carts/{cartId}/hold:
    parameters: [$ref: "#/components/parameters/cartId"]
    post:
      operationId: holdCart
      summary: Hold all items in a new cart, or none.
      security: [token: [sell]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Hold"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, owner: 42, ttlMs: 600000, items: [{event: 7, section: 0, count: 2}]}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/carts/{cartId}/extend:
    parameters: [$ref: "#/components/parameters/cartId"]
    post:
      operationId: extendCart
      summary: Lengthen the hold.
      security: [token: [sell]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Extend"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, owner: 42, events: [7], version: 1, ttlMs: 600000}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/carts/{cartId}/exchange:
    parameters: [$ref: "#/components/parameters/cartId"]
    post:
      operationId: exchangeCart
      summary: Replace the items of a held or sold cart.
      security: [token: [sell]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Exchange"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, owner: 42, events: [7], version: 2, items: [{event: 7, section: 0, count: 2}]}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/carts/{cartId}/purchase:
    parameters: [$ref: "#/components/parameters/cartId"]
    post:
      operationId: purchaseCart
      summary: Buy a held cart.
      security: [token: [sell]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChangeCart"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, owner: 42, events: [7]}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/carts/{cartId}:
    get:
      operationId: getCart
      summary: Read a cart linearizably. 404 unless the owner has it.
      security: [token: [read]]
      parameters:
        - $ref: "#/components/parameters/cartId"
        - {name: owner, in: query, required: true, example: 42, description: "The owner.", schema: {$ref: "#/components/schemas/Id"}}
        - {name: events, in: query, required: true, explode: false, example: [7], description: "All events of the cart.", schema: {type: array, items: {$ref: "#/components/schemas/Id"}}}
      responses:
        "200":
          description: OK
          headers:
            Cache-Control: {schema: {enum: [no-store]}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Cart"}}}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events/{eventId}:
    get:
      operationId: getEvent
      summary: Read the state and the counts of each section, possibly stale.
      security: [token: [read], token: [catalog]]
      parameters:
        - $ref: "#/components/parameters/eventId"
        - $ref: "#/components/parameters/maxStalenessMs"
      responses:
        "200":
          description: OK
          headers:
            Cache-Control: {schema: {enum: [max-age=1, no-cache]}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Event"}}}
        "304": {description: The ETag in If-None-Match is still current.}
        default: {$ref: "#/components/responses/Error"}
  /v1/events/{eventId}/sections/{section}:
    get:
      operationId: getSectionMap
      summary: Read a section's seats, possibly stale.
      security: [token: [read]]
      parameters:
        - $ref: "#/components/parameters/eventId"
        - {name: section, in: path, required: true, example: 0, schema: {type: integer}}
        - $ref: "#/components/parameters/maxStalenessMs"
      responses:
        "200":
          description: OK
          headers:
            Cache-Control: {schema: {enum: [max-age=1, no-cache]}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SectionMap"}}}
        "304": {description: The ETag in If-None-Match is still current.}
        default: {$ref: "#/components/responses/Error"}
  /v1/owners/{owner}/carts:
    get:
      operationId: listCarts
      summary: Read a page of an owner's carts, possibly stale.
      security: [token: [read]]
      parameters:
        - {name: owner, in: path, required: true, example: 42, schema: {$ref: "#/components/schemas/Id"}}
        - {name: after, in: query, description: "The nextAfter of the previous page.", schema: {$ref: "#/components/schemas/Id"}}
        - {name: limit, in: query, description: "1 to 1,000. Default: 100.", schema: {type: integer, maximum: 1000}}
        - $ref: "#/components/parameters/maxStalenessMs"
      responses:
        "200":
          description: OK
          headers:
            Cache-Control: {schema: {enum: [no-store]}}
          content: {application/json: {schema: {$ref: "#/components/schemas/CartPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/carts/{cartId}/release:
    parameters: [$ref: "#/components/parameters/cartId"]
    post:
      operationId: releaseCart
      summary: Free a held cart's items.
      security: [token: [sell]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChangeCart"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, owner: 42, events: [7]}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/carts/{cartId}/transfer:
    parameters: [$ref: "#/components/parameters/cartId"]
    post:
      operationId: transferCart
      summary: Give a sold cart away.
      security: [token: [sell]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Transfer"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, owner: 42, events: [7], version: 4, newOwner: 43}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/carts/{cartId}/scan:
    parameters: [$ref: "#/components/parameters/cartId"]
    post:
      operationId: scanCart
      summary: Admit a sold cart to one of its events.
      security: [token: [sell]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Scan"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, owner: 43, events: [7]}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/carts/{cartId}/refund:
    parameters: [$ref: "#/components/parameters/cartId"]
    post:
      operationId: refundCart
      summary: Free a sold cart's items.
      security: [token: [refund]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChangeCart"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44, owner: 43, events: [7]}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events/{eventId}/close:
    parameters: [$ref: "#/components/parameters/eventId"]
    post:
      operationId: closeEvent
      summary: Stop new allocations.
      security: [token: [catalog]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChangeEvent"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events/{eventId}/cancel:
    parameters: [$ref: "#/components/parameters/eventId"]
    post:
      operationId: cancelEvent
      summary: Permit only releases and refunds.
      security: [token: [catalog]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChangeEvent"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events/{eventId}/archive:
    parameters: [$ref: "#/components/parameters/eventId"]
    post:
      operationId: archiveEvent
      summary: Free the event's memory. Nothing changes it again.
      security: [token: [catalog]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChangeEvent"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/limit-groups/{limitGroup}/retire:
    parameters: [$ref: "#/components/parameters/limitGroup"]
    post:
      operationId: retireLimitGroup
      summary: Free the counts of a group whose events are archived.
      security: [token: [catalog]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RetireLimitGroup"}
            example: {requestId: 01a2f0c4-5e80-7000-8000-3f1a7b2c9d44}
      responses:
        "200": {$ref: "#/components/responses/CatalogResult"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    get:
      operationId: readChanges
      summary: Read a page of the change feed. 410 if this replica no longer retains it.
      security: [token: [feed]]
      parameters:
        - {name: cursor, in: query, description: "The cursor of the previous page.", schema: {type: string}}
        - {name: from, in: query, example: oldest, description: "Instead of a cursor: oldest, or a time in ISO 8601 or Unix milliseconds. Default: now.", schema: {type: string}}
        - {name: event, in: query, explode: false, description: "Only these events.", schema: {type: array, items: {$ref: "#/components/schemas/Id"}}}
        - {name: section, in: query, description: "The section of seat in the one event.", schema: {type: integer}}
        - {name: seat, in: query, explode: false, description: "Only these seats.", schema: {type: array, items: {type: integer}}}
        - {name: failed, in: query, description: "Which failed commands to include. Default: none.", schema: {enum: [none, recent, all]}}
        - {name: expiriesMaxTtlMs, in: query, description: "Also list each hold that expires, with the operation expire. At least the longest TTL in use. While the replica looks for the open holds, pages are empty and have hasMore.", schema: {type: integer, minimum: 1, maximum: 31622400000}}
        - {name: limit, in: query, description: "1 to 10,000. Default: 1,000.", schema: {type: integer, maximum: 10000}}
        - {name: waitMs, in: query, description: "For how long to wait for a first change, at most 20,000.", schema: {type: integer, maximum: 20000}}
      responses:
        "200":
          description: OK
          headers:
            Cache-Control: {schema: {enum: [no-store]}}
          content: {application/json: {schema: {$ref: "#/components/schemas/ChangePage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ownership:
    get:
      operationId: getOwnership
      summary: Read who had a seat at a time. 404 if the event had no such seat, and 410 if this replica no longer retains that.
      security: [token: [feed]]
      parameters:
        - {name: event, in: query, description: "Omit it for a numbered seat.", schema: {$ref: "#/components/schemas/Id"}}
        - {name: section, in: query, description: "Omit it for a numbered seat.", schema: {type: integer}}
        - {name: seat, in: query, required: true, example: 1, schema: {type: integer}}
        - {name: time, in: query, description: "ISO 8601 or Unix milliseconds. Default: the latest.", schema: {type: string}}
      responses:
        "200":
          description: OK
          headers:
            Cache-Control: {schema: {enum: [no-store]}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Ownership"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/members:
    get:
      operationId: getMembers
      summary: >-
        List the voters, so that a client can follow a change. A replica answers 503 to any request whose header
        "Seatlog-Min-Epoch: CLUSTER_ID/EPOCH" names a later epoch than its own. A read replica has the latest that it has heard of.
      security: [token: [sell], token: [refund], token: [catalog], token: [read], token: [feed], token: [metrics], token: [backup], token: [admin]]
      responses:
        "200":
          description: OK
          headers:
            Cache-Control: {schema: {enum: [no-store]}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Members"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/readers:
    get:
      operationId: listReaders
      summary: List the read replicas that have called this voter within 5 s, by name.
      security: [token: [sell], token: [refund], token: [catalog], token: [read], token: [feed], token: [metrics], token: [backup], token: [admin]]
      responses:
        "200":
          description: OK
          headers:
            Cache-Control: {schema: {enum: [no-store]}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Readers"}}}
        default: {$ref: "#/components/responses/Error"}
  /health/ready:
    get:
      operationId: getReadiness
      summary: Check whether the replica accepts commands.
      security: []
      responses:
        "200":
          description: OK
          headers:
            Cache-Control: {schema: {enum: [no-store]}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Readiness"}}}
        "503":
          description: The replica accepts no commands.
          content: {application/json: {schema: {$ref: "#/components/schemas/Readiness"}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read the metrics in Prometheus's text format.
      security: [token: [metrics]]
      responses:
        "200":
          description: OK
          headers:
            Cache-Control: {schema: {enum: [no-store]}}
          content: {text/plain: {}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    eventId: {name: eventId, in: path, required: true, example: 7, schema: {$ref: "#/components/schemas/Id"}}
    cartId: {name: cartId, in: path, required: true, example: 9, schema: {$ref: "#/components/schemas/Id"}}
    limitGroup: {name: limitGroup, in: path, required: true, example: 3, schema: {$ref: "#/components/schemas/Id"}}
    maxStalenessMs: {name: maxStalenessMs, in: query, description: "503 if the replica's state is older.", schema: {type: integer, format: int64}}
  responses:
    SeatResult:
      description: Executed, whatever the status.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/SeatResult"}
    CatalogResult:
      description: Executed, whatever the status.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/CatalogResult"}
    Refused:
      description: This attempt never executes. It says nothing about earlier ones. The header Retry-After has retryAfterMs, rounded up to seconds.
      content:
        application/json:
          schema: {type: object, required: [status], properties: {requestId: {type: string}, status: {enum: [OVERLOADED, NO_QUORUM]}, retryAfterMs: {type: integer}}}
    Unknown:
      description: The command may still execute. Retry with the same requestId.
      content:
        application/json:
          schema: {type: object, required: [status], properties: {requestId: {type: string}, status: {enum: [OUTCOME_UNKNOWN]}}}
    Error:
      description: The message names the cause. After a status from 400 to 499, nothing has changed. An invalid body gets 415 if it is declared as compressed, or as another format than JSON.
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string}}}
  schemas:
    RequestId: {type: string, format: uuid, description: A UUIDv7 with the current time. A retry repeats it.}
    Id: {type: [integer, string], format: int64, description: A positive 64-bit value. A response quotes it from 2^53.}
    TimeMs: {type: integer, format: int64, description: Unix milliseconds.}
    Version: {type: integer, format: int64, description: The command fails unless the event or cart has this version.}
    CartEvents: {type: array, items: {$ref: "#/components/schemas/Id"}, description: All events of the cart.}
    CartState: {enum: [HELD, SOLD, RELEASED, REFUNDED, EXPIRED]}
    EventState: {enum: [OPEN, CLOSED, CANCELLED, ARCHIVED]}
    Status:
      enum:
        - OK
        - SEAT_UNAVAILABLE
        - NOT_HELD
        - ALREADY_PURCHASED
        - NOT_PURCHASED
        - REQUEST_ID_CONFLICT
        - REQUEST_EXPIRED
        - ALREADY_REFUNDED
        - ALREADY_SCANNED
        - NOT_ON_SALE
        - LIMIT_EXCEEDED
        - VERSION_MISMATCH
        - NOT_OWNER
        - EVENTS_MISMATCH
        - CART_EXISTS
        - CART_NOT_FOUND
        - CART_TOO_LARGE
        - TOO_MANY_CARTS
        - NOT_AFTER_PASSED
        - NOT_AFTER_TOO_FAR
        - EVENT_EXISTS
        - EVENT_NOT_FOUND
        - EVENT_CANCELLED
        - EVENT_ARCHIVED
        - SECTION_NOT_FOUND
        - SEAT_NOT_FOUND
        - NOT_BLOCKED
        - TOO_MANY_CHANNELS
        - CATALOG_FULL
        - LIMIT_MISMATCH
        - LIMIT_GROUP_NOT_FOUND
        - LIMIT_GROUP_IN_USE
        - LIMIT_GROUP_RETIRED
        - REFUND_DENIED
    SeatCommand:
      x-proto-message: Command
      type: object
      required: [requestId, operation, seats, owner]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        operation: {enum: [hold, extend, release, purchase, refund]}
        seats: {type: array, minItems: 1, maxItems: 64, uniqueItems: true, items: {type: integer}}
        owner: {$ref: "#/components/schemas/Id"}
        ttlMs: {type: integer, minimum: 1, maximum: 86400000}
    SeatResult:
      type: object
      required: [requestId, status]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        status: {$ref: "#/components/schemas/Status"}
        expiresAtMs: {$ref: "#/components/schemas/TimeMs"}
        failedSeat: {type: integer}
    Seat:
      x-proto-message: Seat
      type: object
      required: [seat, state]
      properties:
        seat: {type: integer}
        state: {enum: [FREE, HELD, SOLD]}
        owner: {$ref: "#/components/schemas/Id"}
        expiresAtMs: {$ref: "#/components/schemas/TimeMs"}
    CartItem:
      description: Without firstSeat, the best available run or general admission. Only block and unblock may omit the event.
      x-proto-message: CartItem
      type: object
      required: [section, count]
      properties:
        event: {$ref: "#/components/schemas/Id"}
        section: {type: integer}
        firstSeat: {type: integer}
        count: {type: integer}
    SectionLayout:
      x-proto-message: SectionLayout
      type: object
      required: [kind]
      properties:
        kind: {enum: [SEATED, GENERAL]}
        capacity: {type: integer}
        rowLength: {type: integer}
        rowLengths: {type: array, items: {type: integer}}
    CreateEvent:
      x-proto-message: CatalogRequest.CreateEvent
      type: object
      required: [requestId, eventId, state, sections]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        eventId: {$ref: "#/components/schemas/Id"}
        state: {enum: [OPEN, CLOSED]}
        opensAtMs: {$ref: "#/components/schemas/TimeMs"}
        limitGroup: {$ref: "#/components/schemas/Id"}
        ticketLimit: {type: integer, maximum: 100000}
        maxCarts: {type: integer, maximum: 20000000}
        sections: {type: array, items: {$ref: "#/components/schemas/SectionLayout"}}
    OpenEvent:
      x-proto-message: CatalogRequest.OpenEvent
      type: object
      required: [requestId]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        version: {$ref: "#/components/schemas/Version"}
        opensAtMs: {$ref: "#/components/schemas/TimeMs"}
    ChangeEvent:
      x-proto-message: CatalogRequest.ChangeEvent
      type: object
      required: [requestId]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        version: {$ref: "#/components/schemas/Version"}
    ChangeChannel:
      x-proto-message: CatalogRequest.ChangeChannel
      type: object
      required: [requestId, channel, items]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        version: {$ref: "#/components/schemas/Version"}
        channel: {type: string}
        items: {type: array, items: {$ref: "#/components/schemas/CartItem"}}
    RetireLimitGroup:
      x-proto-message: CatalogRequest.RetireLimitGroup
      type: object
      required: [requestId]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
    SoldCart:
      x-proto-message: CatalogRequest.SoldCart
      type: object
      required: [cartId, owner, items]
      properties:
        cartId: {$ref: "#/components/schemas/Id"}
        owner: {$ref: "#/components/schemas/Id"}
        items: {type: array, items: {$ref: "#/components/schemas/CartItem"}}
    ImportCarts:
      x-proto-message: CatalogRequest.ImportCarts
      type: object
      required: [requestId, carts]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        carts: {type: array, items: {$ref: "#/components/schemas/SoldCart"}}
        transferred: {type: boolean, description: "Their owners did not buy them, so they count against no ticket limit."}
    Hold:
      description: Set notAfterMs, so that no late repetition holds again.
      x-proto-message: CatalogRequest.Hold
      type: object
      required: [requestId, owner, ttlMs, items]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        owner: {$ref: "#/components/schemas/Id"}
        ttlMs: {type: integer, minimum: 1, maximum: 31622400000}
        channel: {type: string}
        notAfterMs: {$ref: "#/components/schemas/TimeMs"}
        items: {type: array, items: {$ref: "#/components/schemas/CartItem"}}
    ChangeCart:
      x-proto-message: CatalogRequest.ChangeCart
      type: object
      required: [requestId, owner, events]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        owner: {$ref: "#/components/schemas/Id"}
        events: {$ref: "#/components/schemas/CartEvents"}
        version: {$ref: "#/components/schemas/Version"}
    Extend:
      x-proto-message: CatalogRequest.Extend
      type: object
      required: [requestId, owner, events, ttlMs]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        owner: {$ref: "#/components/schemas/Id"}
        events: {$ref: "#/components/schemas/CartEvents"}
        version: {$ref: "#/components/schemas/Version"}
        ttlMs: {type: integer, minimum: 1, maximum: 31622400000}
    Transfer:
      x-proto-message: CatalogRequest.Transfer
      type: object
      required: [requestId, owner, events, version, newOwner]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        owner: {$ref: "#/components/schemas/Id"}
        events: {$ref: "#/components/schemas/CartEvents"}
        version: {$ref: "#/components/schemas/Version"}
        newOwner: {$ref: "#/components/schemas/Id"}
    Exchange:
      x-proto-message: CatalogRequest.Exchange
      type: object
      required: [requestId, owner, events, version, items]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        owner: {$ref: "#/components/schemas/Id"}
        events: {$ref: "#/components/schemas/CartEvents"}
        version: {$ref: "#/components/schemas/Version"}
        channel: {type: string}
        items: {type: array, items: {$ref: "#/components/schemas/CartItem"}}
        keepsSeatCount: {type: boolean, description: Fail rather than leave a sold cart with fewer seats. A token without the scope refund implies it.}
    Scan:
      x-proto-message: CatalogRequest.Scan
      type: object
      required: [requestId, owner, events]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        owner: {$ref: "#/components/schemas/Id"}
        events: {$ref: "#/components/schemas/CartEvents"}
        version: {$ref: "#/components/schemas/Version"}
        event: {$ref: "#/components/schemas/Id"}
    CatalogResult:
      description: After OK, the fields describe the cart or the event, and otherwise the cause.
      x-proto-message: CatalogResponse
      type: object
      required: [requestId, status]
      properties:
        requestId: {$ref: "#/components/schemas/RequestId"}
        status: {$ref: "#/components/schemas/Status"}
        version: {type: integer, format: int64}
        cartState: {$ref: "#/components/schemas/CartState"}
        eventState: {$ref: "#/components/schemas/EventState"}
        expiresAtMs: {$ref: "#/components/schemas/TimeMs"}
        opensAtMs: {$ref: "#/components/schemas/TimeMs"}
        items: {type: array, items: {$ref: "#/components/schemas/CartItem"}}
        freedItems: {type: array, items: {$ref: "#/components/schemas/CartItem"}}
        scannedEvents: {type: array, items: {$ref: "#/components/schemas/Id"}}
        cartStatuses: {type: array, items: {$ref: "#/components/schemas/Status"}}
        timeMs: {$ref: "#/components/schemas/TimeMs"}
        failedEvent: {$ref: "#/components/schemas/Id"}
        failedItem: {type: integer}
        retryAfterMs: {type: integer}
    Cart:
      x-proto-message: CartInfo
      type: object
      required: [cartId, owner, state, version, events]
      properties:
        cartId: {$ref: "#/components/schemas/Id"}
        owner: {$ref: "#/components/schemas/Id"}
        state: {$ref: "#/components/schemas/CartState"}
        version: {type: integer, format: int64}
        expiresAtMs: {$ref: "#/components/schemas/TimeMs"}
        items: {type: array, items: {$ref: "#/components/schemas/CartItem"}}
        scannedEvents: {type: array, items: {$ref: "#/components/schemas/Id"}}
        events: {$ref: "#/components/schemas/CartEvents"}
    Section:
      x-proto-message: SectionInfo
      type: object
      required: [section, kind, capacity, free, held, sold, blocked]
      properties:
        section: {type: integer}
        kind: {enum: [SEATED, GENERAL]}
        capacity: {type: integer}
        rowLength: {type: integer}
        rowLengths: {type: array, items: {type: integer}}
        free: {type: integer}
        held: {type: integer}
        sold: {type: integer}
        blocked: {type: integer}
    Event:
      x-proto-message: EventInfo
      type: object
      required: [eventId, state, version, sections, asOfMs, stalenessMs]
      properties:
        eventId: {$ref: "#/components/schemas/Id"}
        state: {$ref: "#/components/schemas/EventState"}
        version: {type: integer, format: int64}
        opensAtMs: {$ref: "#/components/schemas/TimeMs"}
        limitGroup: {$ref: "#/components/schemas/Id"}
        ticketLimit: {type: integer}
        sections: {type: array, items: {$ref: "#/components/schemas/Section"}}
        asOfMs: {$ref: "#/components/schemas/TimeMs"}
        stalenessMs: {type: integer, format: int64}
    SectionMap:
      x-proto-message: SectionMapInfo
      type: object
      required: [eventId, summary, states, asOfMs, stalenessMs]
      properties:
        eventId: {$ref: "#/components/schemas/Id"}
        summary: {$ref: "#/components/schemas/Section"}
        states: {type: string, description: "A letter per seat: F for free, H for held, S for sold and B for blocked."}
        asOfMs: {$ref: "#/components/schemas/TimeMs"}
        stalenessMs: {type: integer, format: int64}
    CartPage:
      x-proto-message: CartPage
      type: object
      required: [carts, asOfMs, stalenessMs]
      properties:
        carts: {type: array, items: {$ref: "#/components/schemas/Cart"}}
        nextAfter: {$ref: "#/components/schemas/Id"}
        asOfMs: {$ref: "#/components/schemas/TimeMs"}
        stalenessMs: {type: integer, format: int64}
    Change:
      description: It also has the fields of its command and of its result. The operation expire has no status, but owner, expiresAtMs, and either seats or cartId and items.
      type: object
      required: [timestampMs, requestId, operation]
      properties:
        timestampMs: {$ref: "#/components/schemas/TimeMs"}
        requestId: {$ref: "#/components/schemas/RequestId"}
        operation: {type: string}
        status: {$ref: "#/components/schemas/Status"}
      additionalProperties: true
    ChangePage:
      type: object
      required: [changes, cursor, cursorMs, hasMore, stalenessMs]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        cursor: {type: string}
        cursorMs: {$ref: "#/components/schemas/TimeMs"}
        hasMore: {type: boolean}
        stalenessMs: {type: integer, format: int64}
        omitsFailedCommands: {type: boolean}
    Ownership:
      description: From requestId on, the fields describe the last command that changed the seat.
      x-proto-message: Ownership
      type: object
      required: [state, atMs]
      properties:
        state: {enum: [FREE, HELD, SOLD, BLOCKED]}
        owner: {$ref: "#/components/schemas/Id"}
        atMs: {$ref: "#/components/schemas/TimeMs"}
        requestId: {$ref: "#/components/schemas/RequestId"}
        operation: {type: string}
        changedAtMs: {$ref: "#/components/schemas/TimeMs"}
        cartId: {$ref: "#/components/schemas/Id"}
        expiresAtMs: {$ref: "#/components/schemas/TimeMs"}
    Readers:
      type: object
      required: [readers]
      properties:
        readers:
          type: array
          items:
            type: object
            required: [name, address, state, source, maxClusterVersion]
            properties:
              name: {type: string}
              address: {type: string, description: "HOST:PORT on which its HTTP API listens."}
              state: {enum: [STARTING, CATCHING_UP, SERVING, DISPUTED]}
              stalenessMs: {type: integer, format: int64, description: "Absent while it has no state."}
              source: {type: string, description: "The voter or reader whose feed it follows, or empty."}
              maxClusterVersion: {type: integer, description: "The highest that its release can follow."}
    Members:
      type: object
      required: [clusterId, epoch, self, members]
      properties:
        clusterId: {type: string}
        epoch: {type: integer, description: The latest that this replica knows; 0 on a newcomer that knows none.}
        self: {$ref: "#/components/schemas/Member"}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
    Member:
      type: object
      required: [id, name, host, httpPort, grpcPort]
      properties:
        id: {type: integer}
        name: {type: string}
        host: {type: string}
        httpPort: {type: integer}
        grpcPort: {type: integer}
    Readiness:
      type: object
      required: [state]
      properties:
        state: {type: string}
