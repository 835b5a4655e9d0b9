openapi: 3.1.0
info:
  title: burst
  version: "1"
  description: The native HTTP API of a gateway. docs/api.md explains the semantics.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://localhost:7480
security:
  - token: []
paths:
  /v1/functions/{function}/invocations:
    parameters:
      - $ref: "#/components/parameters/Function"
    get:
      operationId: listInvocations
      summary: List invocations by arrival, newest first
      parameters:
        - {name: failed, in: query, schema: {type: boolean, default: false}}
        - {name: since, in: query, description: "The greatest time since the arrival, or with `failed` since the failure.", schema: {type: string, examples: [10m]}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: cursor, in: query, description: The previous page's next_cursor., schema: {type: string}}
      responses:
        "200":
          description: One page. The last has no next_cursor.
          content:
            application/json:
              schema:
                type: object
                properties:
                  next_cursor: {type: string}
                  invocations:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {$ref: "#/components/schemas/InvocationID"}
                        time: {type: string, format: date-time}
                        version: {$ref: "#/components/schemas/VersionID"}
                        state: {enum: [unfinished, succeeded, failed]}
                        error_type: {type: string}
        "503": {$ref: "#/components/responses/Refused"}
        "4XX": {$ref: "#/components/responses/Problem"}
    post:
      operationId: submitInvocation
      summary: Submit an event
      parameters:
        - name: Idempotency-Key
          in: header
          description: The invocation ID. Without it the gateway makes one.
          schema: {$ref: "#/components/schemas/InvocationID"}
        - $ref: "#/components/parameters/Wait"
        - {name: queue, in: query, description: Accept without a slot., schema: {type: boolean, default: false}}
        - {name: delay, in: query, description: "With queue, the time before which it does not run, up to 168h.", schema: {type: string, examples: [10m]}}
      requestBody:
        description: The event, at most 6 MiB.
        content:
          application/json: {schema: {}}
      responses:
        "200": {$ref: "#/components/responses/Result"}
        "202": {$ref: "#/components/responses/Accepted"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/invocations/{id}:
    parameters:
      - $ref: "#/components/parameters/Function"
      - $ref: "#/components/parameters/ID"
    get:
      operationId: getInvocation
      summary: Read an invocation's state or result
      parameters:
        - $ref: "#/components/parameters/Wait"
      responses:
        "200": {$ref: "#/components/responses/Result"}
        "202": {$ref: "#/components/responses/Accepted"}
        "503": {$ref: "#/components/responses/Refused"}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/invocations/{id}/logs:
    parameters:
      - $ref: "#/components/parameters/Function"
      - $ref: "#/components/parameters/ID"
    get:
      operationId: getLogs
      summary: Read the end of a finished invocation's output
      responses:
        "200":
          description: Standard output and standard error.
          content:
            text/plain: {schema: {type: string}}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/invocations/{id}/event:
    parameters:
      - $ref: "#/components/parameters/Function"
      - $ref: "#/components/parameters/ID"
    get:
      operationId: getEvent
      summary: Read the event of a failed invocation
      responses:
        "200":
          description: The event as it was submitted.
          content:
            application/octet-stream: {}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/invocations/{id}/replay:
    parameters:
      - $ref: "#/components/parameters/Function"
      - $ref: "#/components/parameters/ID"
    post:
      operationId: replayInvocation
      summary: Submit the event of a failed invocation under an ID derived from it, so a repeat joins the first replay
      responses:
        default: {description: As for a submit.}
  /v1/functions/{function}/invocations/{id}/cancel:
    parameters:
      - $ref: "#/components/parameters/Function"
      - $ref: "#/components/parameters/ID"
    post:
      operationId: cancelInvocation
      summary: Save Platform.Cancelled and end the run; 409 if the invocation has another result
      responses:
        "200": {$ref: "#/components/responses/Cancelled"}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/logs:
    parameters:
      - $ref: "#/components/parameters/Function"
    get:
      operationId: followLogs
      summary: Follow the output of a function's runs
      responses:
        "200":
          description: JSON objects with time, host, id, version, text and notice, one to a line, and an empty line each second.
          content:
            application/x-ndjson: {}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/cancel:
    parameters:
      - $ref: "#/components/parameters/Function"
    post:
      operationId: cancelQueue
      summary: Cancel every invocation that waits
      parameters:
        - $ref: "#/components/parameters/ChangeID"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {running: {type: boolean, description: Cancel the running ones too.}}}
      responses:
        "200": {$ref: "#/components/responses/Cancelled"}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/paused:
    parameters:
      - $ref: "#/components/parameters/Function"
    put:
      operationId: setPaused
      summary: Pause or resume a function
      parameters:
        - $ref: "#/components/parameters/ChangeID"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {paused: {type: boolean}}}
      responses:
        "204": {description: Every shard has the change.}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions:
    get:
      operationId: listFunctions
      summary: List the current version of every function
      responses:
        "200": {$ref: "#/components/responses/Versions"}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}:
    parameters:
      - $ref: "#/components/parameters/Function"
    patch:
      operationId: update
      summary: Change the named settings; a new version is built unless all of them are caps, reservations, URL, CORS, retry, queue or schedule settings
      parameters:
        - $ref: "#/components/parameters/ChangeID"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                config: {type: object, description: Fields of FunctionConfig. Null selects a field's default.}
                env: {type: object, additionalProperties: {type: string}}
                unset_env: {type: array, items: {type: string}}
                warmup_events: {type: [array, "null"], items: {type: string, contentEncoding: base64}}
                prime_events: {type: [array, "null"], items: {type: string, contentEncoding: base64}}
      responses:
        "201": {$ref: "#/components/responses/Version"}
        "503": {$ref: "#/components/responses/Refused"}
        "4XX": {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteFunction
      summary: Delete a function
      parameters:
        - $ref: "#/components/parameters/ChangeID"
      responses:
        "204": {description: No new invocation is accepted.}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/versions:
    parameters:
      - $ref: "#/components/parameters/Function"
    get:
      operationId: listVersions
      summary: List retained versions, the current one first and the staged ones last
      parameters:
        - {name: activity, in: query, description: Add each version's results of the last minute., schema: {type: boolean, default: false}}
      responses:
        "200": {$ref: "#/components/responses/Versions"}
        "4XX": {$ref: "#/components/responses/Problem"}
    post:
      operationId: deploy
      summary: Snapshot a package or an image and make it the current version
      parameters:
        - $ref: "#/components/parameters/ChangeID"
      requestBody:
        required: true
        content:
          multipart/form-data:
            schema:
              type: object
              description: The spec comes first. One of the other parts follows, unless the spec names an image to pull.
              required: [spec]
              properties:
                spec: {$ref: "#/components/schemas/DeploySpec"}
                package:
                  description: A zip file in AWS Lambda's format, which is added to the runtime that the spec names.
                  contentMediaType: application/zip
                bundle: {$ref: "#/components/schemas/Bundle"}
      responses:
        "201": {$ref: "#/components/responses/Version"}
        "503": {$ref: "#/components/responses/Refused"}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/versions/{version}:
    parameters:
      - $ref: "#/components/parameters/Function"
      - {name: version, in: path, required: true, schema: {$ref: "#/components/schemas/VersionID"}}
    get:
      operationId: getVersion
      summary: Read a version with its origin reads
      responses:
        "200": {$ref: "#/components/responses/Version"}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/versions/{version}/diff:
    get:
      operationId: compareSettings
      summary: List the settings that change from another version to this one
      parameters:
        - $ref: "#/components/parameters/Function"
        - {name: version, in: path, required: true, schema: {$ref: "#/components/schemas/VersionID"}}
        - {name: from, in: query, description: The default is the current version., schema: {$ref: "#/components/schemas/VersionID"}}
      responses:
        "200":
          description: The changes. Only fields of FunctionConfig have from and to.
          content:
            application/json:
              schema:
                type: object
                properties:
                  partial: {type: boolean, description: "An earlier release built one version, so only the FunctionConfig is compared."}
                  changes:
                    type: array
                    items:
                      type: object
                      properties: {name: {type: string}, change: {enum: [added, removed, changed]}, from: {}, to: {}}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/rollback:
    parameters:
      - $ref: "#/components/parameters/Function"
    post:
      operationId: rollBack
      summary: Make a retained version current, or by default undo the last deploy, update or rollback
      parameters:
        - $ref: "#/components/parameters/ChangeID"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                version: {$ref: "#/components/schemas/VersionID"}
                expected_version: {type: string, description: The current version. Required without a change ID.}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/readiness:
    get:
      operationId: getReadiness
      summary: Check whether sandboxes could start now without fetching the current version
      parameters:
        - $ref: "#/components/parameters/Function"
        - {name: concurrency, in: query, required: true, description: Number of sandboxes., schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: The result of the check.
          content:
            application/json:
              schema:
                type: object
                properties:
                  ready: {type: boolean}
                  version: {$ref: "#/components/schemas/VersionID"}
                  sandboxes: {type: integer, description: The number that could start.}
                  hosts: {type: integer, description: The hosts on which they could.}
                  missing: {type: array, items: {type: string}, description: Each cause for which ready is false.}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/promote:
    parameters:
      - $ref: "#/components/parameters/Function"
      - $ref: "#/components/parameters/ChangeID"
    post:
      operationId: promote
      summary: Make a retained version current, or give it a share of the invocations without a qualifier
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version]
              properties:
                version: {$ref: "#/components/schemas/VersionID"}
                percent: {type: number, minimum: 0, maximum: 100, multipleOf: 0.01, default: 100}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/aliases/{alias}:
    parameters:
      - $ref: "#/components/parameters/Function"
      - {name: alias, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9_-]{1,63}$"}}
      - $ref: "#/components/parameters/ChangeID"
    put:
      operationId: setAlias
      summary: Name a retained version, so that a submit can have FUNCTION:ALIAS as its function
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [version], properties: {version: {$ref: "#/components/schemas/VersionID"}}}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        "4XX": {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteAlias
      summary: Delete an alias
      responses:
        "204": {description: No new invocation of the alias is accepted.}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/prewarm:
    parameters:
      - $ref: "#/components/parameters/Function"
    post:
      operationId: prewarm
      summary: Restore idle sandboxes ahead of a known burst
      parameters:
        - $ref: "#/components/parameters/ChangeID"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [concurrency]
              properties:
                concurrency: {type: integer, minimum: 0, description: Number of sandboxes. Zero cancels the scheduled request.}
                at: {type: string, format: date-time, description: When they must be ready. The default is now.}
                hold_ms: {type: integer, default: 900000, maximum: 86400000, description: How long after that time unused sandboxes are kept.}
      responses:
        "200":
          description: The sandboxes that are ready, or that the request was stored for later.
          content:
            application/json:
              schema:
                type: object
                properties:
                  scheduled: {type: boolean}
                  sandboxes: {type: integer}
                  hosts: {type: integer}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/runtimes:
    get:
      operationId: listRuntimes
      summary: List the cluster's runtimes
      responses:
        "200":
          description: The runtimes, by name.
          content:
            application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Runtime"}}}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/runtimes/{runtime}:
    parameters:
      - {name: runtime, in: path, required: true, schema: {$ref: "#/components/schemas/RuntimeName"}}
      - $ref: "#/components/parameters/ChangeID"
    put:
      operationId: addRuntime
      summary: Store or replace a runtime
      requestBody:
        required: true
        content:
          multipart/form-data:
            schema:
              type: object
              description: The spec comes first. It names an image to pull or a runtime to copy, unless a bundle follows.
              required: [spec]
              properties:
                spec:
                  type: object
                  properties:
                    image: {type: string, maxLength: 400}
                    registry_credentials: {$ref: "#/components/schemas/RegistryCredentials"}
                    copy_of: {$ref: "#/components/schemas/RuntimeName"}
                bundle: {$ref: "#/components/schemas/Bundle"}
      responses:
        "201":
          description: Later deploys use the runtime.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Runtime"}}
        "503": {$ref: "#/components/responses/Refused"}
        "4XX": {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeRuntime
      summary: Remove a runtime; deployed functions keep their copy
      responses:
        "204": {description: The runtime is removed.}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the scoped tokens, without their secrets
      responses:
        "200":
          description: The tokens.
          content:
            application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Token"}}}
        "4XX": {$ref: "#/components/responses/Problem"}
    post:
      operationId: createToken
      summary: Create a token that is limited to functions and scopes
      parameters:
        - $ref: "#/components/parameters/ChangeID"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Token"}}
      responses:
        "201":
          description: Every gateway accepts the token.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Token"}}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/join-tokens:
    post:
      operationId: createJoinToken
      summary: Create a token with which new nodes get their certificates
      description: A node redeems it at POST /v1/join, whose messages are not part of this interface. 409 means that the gateway has no signer.
      requestBody:
        required: true
        content:
          application/json: {schema: {type: object, required: [validity_ms], properties: {validity_ms: {type: integer, minimum: 1000, maximum: 604800000}}}}
      responses:
        "200":
          description: The token, which is not stored and cannot be revoked.
          content:
            application/json: {schema: {type: object, properties: {token: {type: string}, expires_at: {type: string, format: date-time}}}}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/tokens/{id}:
    delete:
      operationId: revokeToken
      summary: Revoke a scoped token
      parameters:
        - $ref: "#/components/parameters/ChangeID"
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: No gateway accepts the token.}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/changes:
    post:
      operationId: beginChange
      summary: Issue the ID for all tries of one administrative change
      responses:
        "201":
          description: An ID above all earlier ones, for requests with the same token.
          content:
            application/json:
              schema:
                type: object
                properties:
                  id: {type: integer}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/backup:
    get:
      operationId: getBackup
      summary: Stream a backup of all functions, invocations and results
      responses:
        "200":
          description: The backup. A failure after the first byte aborts the response.
          content:
            application/octet-stream: {}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Describe the cluster
      responses:
        "200":
          description: The status.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Status"}}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/overview:
    get:
      operationId: getOverview
      summary: Sample the cluster's activity for the dashboard
      parameters:
        - name: function
          in: query
          description: The function whose current version the hosts' shares refer to.
          schema: {type: string}
        - {name: search, in: query, description: Text that the listed functions' names contain., schema: {type: string}}
      responses:
        "200":
          description: The Overview type of the Go package api. It serves the dashboard and may change with it.
          content:
            application/json: {schema: {type: object}}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/shards/accept-loss:
    post:
      operationId: acceptLoss
      summary: Let groups that have lost most or all of their replicas serve again, without the writes that only those had
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                shards: {type: array, items: {type: integer, minimum: 1}}
                catalog: {type: boolean}
                directory: {type: boolean}
      responses:
        "204": {description: The shards serve again.}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Enable the formats of the release that all nodes run, after which none can be rolled back
      responses:
        "200":
          description: The cluster runs at this version, also if it did before.
          content:
            application/json:
              schema:
                type: object
                properties:
                  cluster_version: {type: integer}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/nodes/{node}:
    delete:
      operationId: forgetNode
      summary: Stop listing a host, scheduler or gateway that is down for good
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/ChangeID"
      responses:
        "204": {description: The change is committed.}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/nodes/{node}/disk-lost:
    post:
      operationId: giveUpStore
      summary: Before the drain of a lost store, let the catalog and the directory elect leaders without it after a power loss
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: The stores that answered have been told. Those that hear the store ignore it.}
        "4XX": {$ref: "#/components/responses/Problem"}
  /v1/nodes/{node}/draining:
    put:
      operationId: setDraining
      summary: Start or stop moving work away from a node
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}}
        - name: disk_lost
          in: query
          description: >-
            Declares the disk of a store that is down lost, so that the other stores stop waiting for it. Without it, the drain of a store
            that others have replaced gets 409 until the cluster is fully replicated.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/ChangeID"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [draining]
              properties:
                draining: {type: boolean}
      responses:
        "204": {description: The change is committed.}
        "4XX": {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: docs/security.md lists what each kind of token may do.
  parameters:
    Function:
      name: function
      in: path
      required: true
      description: A submit, and a read of its state, may add a colon and an alias or a version ID.
      schema: {type: string, pattern: "^[A-Za-z0-9_-]{1,64}(:[$A-Za-z0-9_-]{1,64})?$"}
    ID: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/InvocationID"}}
    ChangeID:
      name: Burst-Change-Id
      in: header
      description: From beginChange. A repeat changes nothing, and a change that a later one has superseded gets 409.
      schema: {type: integer, minimum: 1}
    Wait:
      name: wait
      in: query
      description: How long to wait for the result, such as 30s. Values above 15m count as 15m.
      schema: {type: string}
  headers:
    InvocationID: {schema: {$ref: "#/components/schemas/InvocationID"}}
    Version: {schema: {$ref: "#/components/schemas/VersionID"}}
    AcceptLatency: {description: Milliseconds from the last byte of a submit to the decision., schema: {type: number}}
    ReadTime: {description: "CLOCK:NANOSECONDS, when the gateway read the last byte of a submit. Only times with the same CLOCK can be compared.", schema: {type: string}}
  responses:
    Result:
      description: The saved result.
      headers:
        Burst-Invocation-Id: {$ref: "#/components/headers/InvocationID"}
        Burst-Version: {$ref: "#/components/headers/Version"}
        Burst-Accept-Latency-Ms: {$ref: "#/components/headers/AcceptLatency"}
        Burst-Read-Time: {$ref: "#/components/headers/ReadTime"}
        Burst-Function-Error: {description: "The error type, if the handler raised, crashed or timed out.", schema: {type: string}}
        Burst-Host: {schema: {type: string}}
        Burst-Attempt: {schema: {type: integer, minimum: 1}}
        Burst-Start: {schema: {enum: [restore, reuse]}}
        Burst-Start-Latency-Ms: {description: "From arrival at the gateway to the handler's entry; for a rerun, or a provided runtime without aws-lambda-go, to the first read of the event.", schema: {type: number}}
        Burst-Host-Clock-Offset-Ns: {description: Cluster time minus the wall clock that the handler saw., schema: {type: integer}}
      content:
        application/json: {schema: {}}
    Accepted:
      description: Accepted and durable, not finished.
      headers:
        Location: {schema: {type: string}}
        Burst-Invocation-Id: {$ref: "#/components/headers/InvocationID"}
        Burst-Version: {$ref: "#/components/headers/Version"}
        Burst-Accept-Latency-Ms: {$ref: "#/components/headers/AcceptLatency"}
        Burst-Read-Time: {$ref: "#/components/headers/ReadTime"}
      content:
        application/json:
          schema:
            type: object
            properties:
              id: {$ref: "#/components/schemas/InvocationID"}
              version: {$ref: "#/components/schemas/VersionID"}
    Cancelled:
      description: The number of invocations that were cancelled. A repeat gives the same number, unless no try was answered before 16 further cancellations of the function.
      content:
        application/json:
          schema: {type: object, properties: {cancelled: {type: integer}}}
    Refused:
      description: After a 429 the request never runs. After a 503 the outcome is unknown; retry with the ID in Burst-Invocation-Id, which a 429 may lack.
      headers:
        Retry-After: {schema: {type: integer}}
        Retry-After-Ms: {schema: {type: integer}}
        Burst-Invocation-Id: {$ref: "#/components/headers/InvocationID"}
        Burst-Accept-Latency-Ms: {$ref: "#/components/headers/AcceptLatency"}
        Burst-Read-Time: {$ref: "#/components/headers/ReadTime"}
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Problem:
      description: The request is at fault.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Version:
      description: A version.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Version"}}
    Versions:
      description: Versions.
      content:
        application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Version"}}}
  schemas:
    InvocationID: {type: string, pattern: '^[!"$&->@-~]{1,255}$', not: {pattern: '^[./]+$'}}
    VersionID: {type: string, pattern: "^[0-9a-f]{64}$"}
    Problem:
      type: object
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
    RuntimeName: {type: string, pattern: "^(python|nodejs|java|provided)([0-9.-][a-z0-9.-]{0,31})?$"}
    Runtime:
      type: object
      properties:
        name: {$ref: "#/components/schemas/RuntimeName"}
        image: {type: string, description: With its digest. It is absent for a machine's files.}
        id: {type: string}
        stored_bytes: {type: integer}
        new_bytes: {type: integer}
        created_at: {type: string, format: date-time}
    RegistryCredentials:
      type: object
      properties:
        username: {type: string}
        password: {type: string}
        identity_token: {type: string}
        registry_token: {type: string}
    Bundle:
      description: A root file system in the private format of the burst command and the Go client.
      contentMediaType: application/zstd
    FunctionConfig:
      type: object
      description: It needs runtime or image.
      properties:
        runtime: {$ref: "#/components/schemas/RuntimeName"}
        image: {type: string, maxLength: 400, description: A name in a registry. A version has it with its digest.}
        handler: {type: string, maxLength: 1024}
        port: {type: integer, maximum: 65535, description: Set for an ordinary HTTP server. See docs/runtimes.md.}
        memory_mb: {type: integer, default: 1024}
        timeout_ms: {type: integer, default: 30000}
        max_concurrency: {type: integer}
        reserved_concurrency: {type: integer}
        async_retries: {type: integer, default: 2, maximum: 16}
        async_retry_delay_ms: {type: integer, default: 60000, maximum: 3600000}
        queue_timeout_ms: {type: integer, default: 0, maximum: 600000}
        max_queue_age_ms: {type: integer, default: 21600000, maximum: 604800000}
        queue_quota_bytes: {type: integer, default: 1073741824}
        schedule: {type: string, maxLength: 256, description: A cron expression in UTC.}
        allow_egress: {type: array, maxItems: 64, items: {type: string, maxLength: 260}}
        allow_invoke: {type: array, maxItems: 64, items: {type: string}, description: See docs/checkout.md.}
        no_reuse: {type: boolean}
        no_preseed: {type: boolean}
        url: {enum: [public, token, "off"], description: Access to /fn/NAME/; see docs/function-urls.md.}
        cors_origins: {type: array, maxItems: 32, items: {type: string}}
        cors_credentials: {type: boolean}
        accept_shared_random: {type: array, maxItems: 64, writeOnly: true, items: {type: string}, description: See docs/randomness.md.}
        snapshot: {enum: [full, early, exec], writeOnly: true, description: By default the fastest mode that is safe; see docs/snapshots.md.}
    Token:
      type: object
      required: [functions, scopes]
      properties:
        id: {type: string, readOnly: true}
        functions: {type: array, minItems: 1, maxItems: 100, items: {type: string}}
        scopes: {type: array, minItems: 1, items: {enum: [invoke, logs, deploy]}}
        token: {type: string, pattern: "^burst_[0-9a-f]{64}$", description: The secret. The gateway generates one if the request has none.}
        created_at: {type: string, format: date-time, readOnly: true}
    DeploySpec:
      allOf:
        - $ref: "#/components/schemas/FunctionConfig"
        - type: object
          properties:
            env: {type: object, additionalProperties: {type: string}}
            warmup_events: {type: array, items: {type: string, contentEncoding: base64}}
            prime_events: {type: array, items: {type: string, contentEncoding: base64}}
            no_promote: {type: boolean, description: Stages the version; see docs/releases.md.}
            registry_credentials: {$ref: "#/components/schemas/RegistryCredentials"}
    Version:
      type: object
      properties:
        function: {type: string}
        version: {$ref: "#/components/schemas/VersionID"}
        previous_config: {$ref: "#/components/schemas/FunctionConfig"}
        snapshot_mode: {enum: [full, early, exec]}
        snapshot_bytes: {type: integer}
        stored_bytes: {type: integer}
        working_set_bytes: {type: integer}
        new_bytes: {type: integer, description: Only in the response to a deploy.}
        origin_read_bytes: {type: integer, description: Only in the response of getVersion.}
        created_at: {type: string, format: date-time}
        config: {$ref: "#/components/schemas/FunctionConfig"}
        report:
          type: object
          description: Only in the response to a deploy.
          properties:
            start_ms: {type: number, description: The time in which a sandbox asked for its first event.}
            prime_count: {type: integer, description: The number of invocations with a prime event that precede the snapshot.}
            barriers:
              type: array
              description: Why the version does not have a faster snapshot mode.
              items:
                type: object
                properties:
                  kind: {enum: [draw, clock, connection, file, pending, state]}
                  location: {type: string}
                  description: {type: string}
                  remedy: {type: string}
            output: {type: string, description: The last 64 KiB that initialization printed.}
            closed_connections: {type: array, items: {type: string}}
            entropy_call_sites: {type: array, items: {type: string}}
            warmup_failures:
              type: array
              items:
                type: object
                properties:
                  event_number: {type: integer, minimum: 1}
                  error_type: {type: string}
                  error_object: {type: string}
                  output: {type: string}
    Status:
      type: object
      properties:
        state: {enum: [healthy, degraded, failing]}
        findings:
          type: array
          items:
            type: object
            properties:
              severity: {enum: [degraded, failing]}
              text: {type: string}
        fully_replicated: {type: boolean}
        zone_tolerant: {type: boolean, description: Any one zone can be lost.}
        zone_problem: {type: string}
        zones:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              slots: {type: integer}
              busy_count: {type: integer}
              spare_slots: {type: integer, description: What the other zones would have left without this one. It may be negative.}
        slots:
          type: object
          description: Absent while the catalog or a shard has no leader.
          properties: {total: {type: integer}, demand: {type: integer}, prewarm: {type: integer}, needed: {type: integer}}
        absent_nodes: {$ref: "#/components/schemas/Status/properties/nodes"}
        conditions:
          type: array
          items:
            type: object
            properties:
              code: {type: string, description: docs/monitoring.md lists the codes.}
              node: {type: string}
              text: {type: string}
        problems: {type: array, items: {type: string}, description: The texts of the conditions.}
        cluster_version: {type: integer}
        shard_count: {type: integer}
        unavailable_shard_count: {type: integer, description: Shards that the next four fields omit.}
        unfinished_count: {type: integer}
        oldest_unfinished_ms: {type: integer}
        queued_count: {type: integer}
        queue_age_ms: {type: integer, description: The time since the earliest queued invocation became due.}
        nodes:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              roles: {type: array, items: {enum: [gateway, scheduler, store, host]}}
              address: {type: string}
              zone: {type: string}
              url: {type: string}
              draining: {type: boolean}
              remaining_work: {type: string, description: Why a draining host or gateway cannot be stopped yet.}
              in_store_directory: {type: boolean, description: The node is or was a store.}
              supported_version: {type: integer, description: The highest cluster version of the node's binary.}
              catalog: {type: boolean, description: The store holds a replica of the catalog.}
              shards: {type: array, items: {type: integer}, description: The shards that are placed on the store.}
              demoted: {type: boolean, description: Its shards let another store restart while this one is down.}
              down: {type: boolean}
              down_since: {type: string, format: date-time}
              cell: {type: string}
              slots: {type: integer}
              busy_count: {type: integer}
              idle_count: {type: integer}
              has_session: {type: boolean, description: A scheduler has reported this host's counts.}
              fault: {type: string, description: Why this host cannot start any sandbox. It gets no work meanwhile.}
