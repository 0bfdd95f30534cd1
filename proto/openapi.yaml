openapi: 3.1.0
info:
  title: quorate Executor API
  version: "1"
  description: >-
    Every executor serves this API, on the same port as gRPC. docs/reference/api.md is the manual, and docs/reference/refusals.md lists
    the codes.
security:
  - bearerToken: []
paths:
  /v1/intents:
    post:
      operationId: submitIntent
      summary: Fire an intent and wait for its outcome. Scope `submit`.
      parameters:
        - $ref: "#/components/parameters/WaitMs"
        - $ref: "#/components/parameters/WaitFor"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Intent" }
      responses:
        "200": { $ref: "#/components/responses/FinalAnswer" }
        "202": { $ref: "#/components/responses/PendingAnswer" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "408": { $ref: "#/components/responses/RequestTimeout" }
        "410": { $ref: "#/components/responses/Gone" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/RateLimited" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/intents/{intent_id}:
    get:
      operationId: getIntent
      summary: Read an intent and wait for its outcome. Scope `read`.
      parameters:
        - $ref: "#/components/parameters/IntentId"
        - $ref: "#/components/parameters/WaitMs"
        - $ref: "#/components/parameters/WaitFor"
      responses:
        "200": { $ref: "#/components/responses/FinalAnswer" }
        "202": { $ref: "#/components/responses/PendingAnswer" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "410": { $ref: "#/components/responses/Gone" }
        "429": { $ref: "#/components/responses/RateLimited" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/settlements/{intent_id}:
    post:
      operationId: settleIntent
      summary: Wait for an id's outcome without starting it. An unused id is refused for good. Scope `submit`.
      parameters:
        - $ref: "#/components/parameters/IntentId"
        - $ref: "#/components/parameters/WaitMs"
        - $ref: "#/components/parameters/WaitFor"
      responses:
        "200": { $ref: "#/components/responses/FinalAnswer" }
        "202": { $ref: "#/components/responses/PendingAnswer" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "410": { $ref: "#/components/responses/Gone" }
        "429": { $ref: "#/components/responses/RateLimited" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/temporary-signers/{intent_id}:
    get:
      operationId: getTemporarySigner
      summary: Get the address of the id's temporary signer, which is equal on all executors. Scope `submit`.
      parameters:
        - $ref: "#/components/parameters/IntentId"
      responses:
        "200":
          description: Only the transaction of this id can have this signer. The call stores nothing.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [intent_id, address]
                properties:
                  intent_id: { $ref: "#/components/schemas/IntentId" }
                  address: { type: string, description: In base58. }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/RateLimited" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/explanations/{intent_id}:
    get:
      operationId: explainIntent
      summary: Show what this executor knows of an intent. Scope `read`.
      parameters:
        - $ref: "#/components/parameters/IntentId"
      responses:
        "200":
          description: The lists are empty if this executor no longer holds the details, or never had them.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Explanation" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/RateLimited" }
        "500": { $ref: "#/components/responses/Internal" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/outcomes:
    get:
      operationId: listOutcomes
      summary: Read the next page of outcomes, and wait if there is none. Scope `read`.
      parameters:
        - name: cursor
          in: query
          description: "`earliest`, `latest`, or a `next_cursor` of this executor."
          schema: { type: string, default: earliest }
        - name: since_ms
          in: query
          description: Only outcomes with this `time_ms` or a later one.
          schema: { type: integer, minimum: 0 }
        - name: until_ms
          in: query
          description: Only outcomes with an earlier `time_ms`.
          schema: { type: integer, minimum: 0 }
        - name: token
          in: query
          description: Only outcomes of the API token with this name. The page ends before a landing that is still provisional.
          schema: { type: string }
        - name: group
          in: query
          description: Only outcomes of this group, such as `g1`, with that group's own cursor. The default is all groups.
          schema: { type: string }
        - name: limit
          in: query
          schema: { type: integer, minimum: 1, maximum: 1000, default: 1000 }
        - $ref: "#/components/parameters/WaitMs"
      responses:
        "200":
          description: The page is empty if no outcome arrived within `wait_ms`, or none of the next ones matches.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/OutcomePage" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "410": { $ref: "#/components/responses/Gone" }
        "429": { $ref: "#/components/responses/RateLimited" }
        "500": { $ref: "#/components/responses/Internal" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/outcomes/find:
    post:
      operationId: findOutcomes
      summary: Look ids up in this executor's store, without asking its peers. Scope `read`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                intent_ids: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/IntentId" } }
                intent_keys: { type: array, maxItems: 1000, items: { type: string, pattern: "^[0-9a-f]{32}$" } }
            example: { intent_ids: [a] }
      responses:
        "200":
          description: The ids without an outcome at this executor are left out.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/FoundOutcomes" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "408": { $ref: "#/components/responses/RequestTimeout" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/RateLimited" }
        "500": { $ref: "#/components/responses/Internal" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/status:
    get:
      operationId: getStatus
      summary: Show this executor's health and its view of its peers. Scope `read`.
      parameters:
        - name: group
          in: query
          description: For another group, such as `g1`, the status is that of its nearest executor that answers, or a 503.
          schema: { type: string }
      responses:
        "200":
          description: Also served during recovery. proto/quorate/v1/status.proto describes each field.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ExecutorStatus" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/RateLimited" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Read the public part of the cluster document. docs/reference/configuration.md describes its signature.
      security: []
      responses:
        "200":
          description: Also served during recovery.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Cluster" }
    post:
      operationId: offerDocument
      summary: Offer a signed cluster document, as `quorate apply` does. An empty body only reads the state. Scope `admin`.
      requestBody:
        content:
          application/json:
            schema: { type: object }
      responses:
        "200":
          description: The executor's state after the offer.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/DocumentReceipt" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/stop:
    get:
      operationId: getStopState
      summary: Read this executor's emergency stop, with the `resume_nonce` that ends it. Scope `admin`.
      responses:
        "200": { $ref: "#/components/responses/StopState" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "503": { $ref: "#/components/responses/Unavailable" }
    post:
      operationId: stopExecutor
      summary: Apply this executor's emergency stop. Scope `admin`.
      parameters:
        - name: command_id
          in: query
          description: A random number that every call of one stop has, at every executor. Repeat the calls until one is final.
          schema: { type: integer, minimum: 0 }
      responses:
        "200": { $ref: "#/components/responses/StopState" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "500": { $ref: "#/components/responses/Internal" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/resume:
    post:
      operationId: resumeExecutor
      summary: Lift this executor's emergency stop. Scope `admin`.
      parameters:
        - name: resume_nonce
          in: query
          description: From `GET /v1/stop` at this executor. It is required from cluster version 9 on, and outdated once another stop has arrived.
          schema: { type: integer, minimum: 0 }
      responses:
        "200": { $ref: "#/components/responses/StopState" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "500": { $ref: "#/components/responses/Internal" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/alarms/clear:
    post:
      operationId: clearAlarms
      summary: Clear this executor's alarms. Scope `admin`.
      responses:
        "200":
          description: The alarms are cleared on disk.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ClearedAlarms" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "500": { $ref: "#/components/responses/Internal" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/history:
    get:
      operationId: getHistory
      summary: Read the counters at each second of the last minute, oldest first. Scope `read`.
      responses:
        "200":
          description: At most 61 samples.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/HistorySample" } }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/RateLimited" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /healthz:
    get:
      operationId: getHealth
      summary: Check that the process serves.
      security: []
      responses:
        "200":
          description: The process serves.
          content:
            text/plain:
              schema: { type: string }
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that a new intent would land. The body has the verdict and the codes of the problems.
      security: []
      parameters:
        - name: intact
          in: query
          description: Also require that this executor's disk is completely restored, and a quorum of the others.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: >-
            It would land, apart from the problems stopped, configuration_differs, divergent, builds_differ, not_landing and
            cap_spent, cap_unchecked, and unfunded_fee_payer while another fee payer is funded.
          content:
            text/plain:
              schema: { type: string }
        "503":
          description: The executor is recovering, or no intent that it takes would land.
          content:
            text/plain:
              schema: { type: string }
  /metrics:
    get:
      operationId: getMetrics
      summary: Read the metrics of docs/reference/metrics.md.
      security: []
      responses:
        "200":
          description: Prometheus's text format.
          content:
            text/plain:
              schema: { type: string }
components:
  securitySchemes:
    bearerToken: { type: http, scheme: bearer }
  parameters:
    IntentId:
      name: intent_id
      in: path
      required: true
      description: Percent-encoded. A slash may stay as it is.
      schema: { $ref: "#/components/schemas/IntentId" }
    WaitMs:
      name: wait_ms
      in: query
      schema: { type: integer, minimum: 0, maximum: 60000, default: 5000 }
    WaitFor:
      name: wait_for
      in: query
      description: On Solana, `signature` and `confirmed` end the wait with a 202 as soon as `provisional` has that much.
      schema: { enum: [signature, confirmed, final], default: final }
  responses:
    FinalAnswer:
      description: The answer is final.
      content:
        application/json:
          schema:
            oneOf:
              - $ref: "#/components/schemas/Submitted"
              - $ref: "#/components/schemas/Refused"
              - $ref: "#/components/schemas/Certified"
    PendingAnswer:
      description: This executor cannot tell yet. Ask again, and never fire the action under a new id.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Pending" }
    StopState:
      description: The state is on disk.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/StopState" }
    BadRequest:
      description: The request is invalid and had no effect.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    Unauthenticated:
      description: The token is missing, unknown or revoked.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    Forbidden:
      description: The token lacks the scope, or the executor's limits forbid the transaction.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    NotFound:
      description: A quorum has no record of the id.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    RequestTimeout:
      description: The body did not arrive within 5 s.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    Gone:
      description: The slot-bound id is older than the retention, or the cursor is not from this outcome store.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    TooLarge:
      description: The body exceeds 64 KiB, or the transaction would exceed 1,232 bytes, or 4,096 in version 1.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    RateLimited:
      description: The token exceeds its limits at this executor. The same request may go to another.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    Internal:
      description: The executor could not read or write its disk.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    Unavailable:
      description: This executor did not take the request. The same request may go to another.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
  schemas:
    IntentId:
      description: 1 to 128 bytes of UTF-8. The form `@SLOT:KEY` is a slot-bound id.
      type: string
      minLength: 1
      maxLength: 128
    Address:
      description: 32 bytes in base58.
      type: string
      pattern: "^[1-9A-HJ-NP-Za-km-z]{32,44}$"
    Base64: { type: string, contentEncoding: base64 }
    StrategyVersion: { type: integer, minimum: 0, maximum: 65535, default: 1 }
    Intent:
      type: object
      additionalProperties: false
      required: [intent_id, action]
      properties:
        intent_id: { $ref: "#/components/schemas/IntentId" }
        action:
          oneOf:
            - $ref: "#/components/schemas/LiquidationAction"
            - $ref: "#/components/schemas/RebalanceAction"
            - $ref: "#/components/schemas/InstructionsAction"
            - $ref: "#/components/schemas/CustomAction"
        triggered_at_ms:
          description: Unix time. Defaults to the time of arrival.
          type: integer
          minimum: 1000000000000
        window_ms: { type: integer, minimum: 1, maximum: 60000, default: 300 }
        pinned_slot:
          description: Defaults to the slot of a slot-bound id, or else the newest that the fastest quorum holds.
          type: integer
          minimum: 0
        lifetime_slots: { type: integer, minimum: 1, description: The transaction expires this many slots after its pin. The default is the maximum. }
        transaction_version: { type: integer, enum: [1], description: Selects the version 1 format of up to 4096 bytes. }
        compute_unit_limit: { type: integer, minimum: 0 }
        compute_unit_price:
          description: Micro-lamports per compute unit. Defaults to the pinned slot's fee estimate, or on Solana the market price.
          type: integer
          minimum: 0
        fee_payer: { $ref: "#/components/schemas/Address" }
        dry_run: { type: boolean, default: false }
        min_solana_slot: { type: integer, minimum: 0, description: The pin is a block at or after this Solana slot. It excludes a named pin. }
        label: { type: string, description: Up to 64 bytes of text that the outcome keeps. }
        priority:
          description: At most the token's max_priority. Defaults to normal, or to a lower max_priority.
          type: string
          enum: [high, normal, low]
    LiquidationAction:
      type: object
      additionalProperties: false
      required: [kind, position]
      properties:
        kind: { const: liquidation }
        position: { $ref: "#/components/schemas/Address" }
        version: { $ref: "#/components/schemas/StrategyVersion" }
    RebalanceAction:
      type: object
      additionalProperties: false
      required: [kind, portfolio, target_weights]
      properties:
        kind: { const: rebalance }
        portfolio: { $ref: "#/components/schemas/Address" }
        target_weights: { type: array, items: { $ref: "#/components/schemas/TargetWeight" } }
        version: { $ref: "#/components/schemas/StrategyVersion" }
    TargetWeight:
      type: object
      additionalProperties: false
      required: [mint, weight_bps]
      properties:
        mint: { $ref: "#/components/schemas/Address" }
        weight_bps: { type: integer, minimum: 0, maximum: 10000 }
    InstructionsAction:
      type: object
      additionalProperties: false
      required: [kind, instructions]
      properties:
        kind: { const: instructions }
        instructions: { type: array, items: { $ref: "#/components/schemas/Instruction" } }
        lookup_tables: { type: array, items: { $ref: "#/components/schemas/Address" } }
    Instruction:
      type: object
      additionalProperties: false
      required: [program_id, accounts, data]
      properties:
        program_id: { $ref: "#/components/schemas/Address" }
        accounts: { type: array, items: { $ref: "#/components/schemas/AccountMeta" } }
        data: { $ref: "#/components/schemas/Base64" }
    AccountMeta:
      type: object
      additionalProperties: false
      required: [pubkey, is_signer, is_writable]
      properties:
        pubkey: { $ref: "#/components/schemas/Address" }
        is_signer: { type: boolean }
        is_writable: { type: boolean }
    CustomAction:
      type: object
      additionalProperties: false
      required: [kind, strategy]
      properties:
        kind: { const: custom }
        strategy: { type: string }
        version: { $ref: "#/components/schemas/StrategyVersion" }
        addresses: { type: array, items: { $ref: "#/components/schemas/Address" } }
        parameters: { $ref: "#/components/schemas/Base64" }
    Submitted:
      type: object
      additionalProperties: false
      required: [intent_id, status, signature, pinned_slot, slot, voters, conflict, has_failed]
      properties:
        intent_id: { $ref: "#/components/schemas/IntentId" }
        status: { const: submitted }
        signature: { type: string, description: Base58. }
        pinned_slot:
          description: Null if the executor knows the intent only from a block.
          type: [integer, "null"]
        slot: { type: integer, minimum: 0 }
        voters: { type: array, items: { type: string } }
        conflict:
          description: The action that ran differs from this request's. Null, for unknown, after a read or a settlement, and if pinned_slot is null.
          type: [boolean, "null"]
        has_failed:
          description: The ledger executed the transaction with an error. It paid its fee, and the id is used up.
          type: boolean
        execution_error: { type: [string, "null"], description: The JSON text of Solana's `meta.err`. }
        fee_lamports: { type: [integer, "null"], minimum: 0 }
        solana_slot: { type: [integer, "null"], description: "On Solana, where `slot` is the block height." }
    Refused:
      type: object
      additionalProperties: false
      required: [intent_id, status, reason]
      properties:
        intent_id: { $ref: "#/components/schemas/IntentId" }
        status: { const: refused }
        reason: { type: string }
        detail: { type: string, description: "For people: the values behind a dry run's reason, or an endpoint's rejection behind ledger_timeout." }
    Certified:
      description: The answer to a dry run for which a quorum built equal bytes.
      type: object
      additionalProperties: false
      required: [intent_id, status, pinned_slot, voters]
      properties:
        intent_id: { $ref: "#/components/schemas/IntentId" }
        status: { const: certified }
        pinned_slot: { type: integer, minimum: 0 }
        voters: { type: array, items: { type: string } }
        simulation:
          description: What the transaction would do. Null on the simulated ledger, and if the node is busy or does not answer.
          type: [object, "null"]
          additionalProperties: false
          properties:
            has_failed: { type: boolean }
            execution_error: { type: [string, "null"] }
            compute_units: { type: integer, minimum: 0 }
            logs: { type: array, items: { type: string } }
            solana_slot: { type: integer, minimum: 0 }
    Pending:
      type: object
      additionalProperties: false
      required: [intent_id, status, reason]
      properties:
        intent_id: { $ref: "#/components/schemas/IntentId" }
        status: { const: pending }
        reason: { enum: [in_progress, awaiting_expiry, awaiting_finality, no_quorum] }
        provisional:
          description: Not final. The intent can still be refused, or land in another block with another result.
          type: object
          additionalProperties: false
          required: [signature, confirmed]
          properties:
            signature: { type: string }
            confirmed:
              type: [object, "null"]
              additionalProperties: false
              properties:
                slot: { type: integer, minimum: 0 }
                has_failed: { type: boolean }
                execution_error: { type: [string, "null"] }
                fee_lamports: { type: [integer, "null"] }
                solana_slot: { type: [integer, "null"] }
    Error:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: { $ref: "#/components/schemas/ErrorDetails" }
    ErrorDetails:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code: { type: string }
        message: { type: string }
    StopState:
      type: object
      additionalProperties: false
      required: [executor, is_stopped, quorum_size, is_final]
      properties:
        executor: { type: string }
        group: { type: string }
        group_count: { type: integer, minimum: 1, description: The cluster has stopped only once every group has. }
        is_stopped: { type: boolean }
        quorum_size: { type: integer, minimum: 0 }
        is_final:
          type: boolean
          description: Every member has stored the stop with this `command_id`, and no transaction can land any more.
        is_revoked:
          type: boolean
          description: A resume has ended the stop with this `command_id`. The executor is stopped, but only a new id can become final.
        resume_nonce: { type: [integer, "null"], minimum: 0, description: In the reply to `GET /v1/stop`. }
        stop_age_ms:
          type: [number, "null"]
          description: In that reply, for how long no stop has begun here. A client whose resume is older than that must not send it.
    OutcomePage:
      type: object
      additionalProperties: false
      required: [outcomes, next_cursor, position, end_position]
      properties:
        outcomes: { type: array, items: { $ref: "#/components/schemas/StoredOutcome" } }
        next_cursor: { type: string }
        position: { type: integer, minimum: 0, description: How many outcomes precede `next_cursor`. }
        end_position: { type: integer, minimum: 0, description: How many outcomes the executor has. }
        checkpoint_slot:
          description: Every retained outcome with an earlier slot precedes `next_cursor`. Null unless the page has caught up.
          type: [integer, "null"]
        checkpoint_time_ms: { type: [integer, "null"], description: "The same, for `time_ms`." }
        unavailable_groups:
          description: The groups whose outcomes cannot be read now. Later pages have them.
          type: array
          items: { type: string }
    FoundOutcomes:
      type: object
      additionalProperties: false
      required: [outcomes, outside_retention_ids]
      properties:
        outside_retention_ids:
          description: The slot-bound ids without an outcome here that may have had one, which the retention has dropped.
          type: array
          items: { type: string }
        outcomes: { type: array, items: { $ref: "#/components/schemas/StoredOutcome" } }
    StoredOutcome:
      type: object
      additionalProperties: false
      required: [intent_key, status, signature, slot, pinned_slot, voters, reason]
      properties:
        intent_key: { type: string, pattern: "^[0-9a-f]{32}$" }
        status: { enum: [submitted, refused] }
        signature: { type: [string, "null"] }
        slot: { type: [integer, "null"], minimum: 0 }
        pinned_slot: { type: [integer, "null"], minimum: 0 }
        voters: { type: array, items: { type: string } }
        reason: { type: [string, "null"] }
        time_ms: { type: [integer, "null"], description: "The Unix time of the block of `slot`." }
        token: { type: [string, "null"], description: The name of the request's API token. }
        fee_payer: { type: [string, "null"] }
        intent_id: { type: [string, "null"] }
        label: { type: [string, "null"] }
        strategy: { type: [string, "null"], description: "The name of a custom strategy, or the kind of a built-in action." }
        is_provisional:
          description: The executor knows this landing only from its block so far, so its token, id, label and strategy are null.
          type: boolean
        has_lost_request:
          description: No executor has this landing's request any more, so its token stays null, and its id, label and strategy may.
          type: boolean
        has_failed:
          description: The ledger executed the transaction with an error. It paid its fee, and the id is used up.
          type: boolean
        execution_error: { type: [string, "null"], description: The JSON text of Solana's `meta.err`. }
        fee_lamports: { type: [integer, "null"], minimum: 0 }
        solana_slot: { type: [integer, "null"], description: "On Solana, where `slot` is the block height." }
    Explanation:
      type: object
      additionalProperties: false
      required: [intent_id, intent_key, executor, requests, votes, mismatches, timeline, outcome]
      properties:
        intent_id: { $ref: "#/components/schemas/IntentId" }
        intent_key: { type: string }
        executor: { type: string }
        requests: { type: array, items: { $ref: "#/components/schemas/ExplainedRequest" } }
        votes: { type: array, items: { $ref: "#/components/schemas/ExplainedVote" } }
        reason_description: { type: [string, "null"] }
        mismatches: { type: array, items: { $ref: "#/components/schemas/Mismatch" } }
        timeline: { type: array, items: { $ref: "#/components/schemas/TimelineEvent" } }
        outcome: { oneOf: [{ $ref: "#/components/schemas/StoredOutcome" }, { type: "null" }] }
    ExplainedRequest:
      type: object
      additionalProperties: false
      required: [request_hash, pinned_slot, deadline_ms]
      properties:
        request_hash: { type: string }
        pinned_slot: { type: integer, minimum: 0 }
        deadline_ms: { type: integer, minimum: 0 }
    ExplainedVote:
      type: object
      additionalProperties: false
      required: [voter, round, request_hash, digest, excluded]
      properties:
        voter: { type: string }
        round: { type: integer, minimum: 0 }
        request_hash: { type: string }
        digest: { type: string }
        excluded: { type: array, items: { type: string } }
    Mismatch:
      type: object
      additionalProperties: false
      required: [executor, field]
      properties:
        executor: { type: string }
        field: { type: string }
    TimelineEvent:
      type: object
      additionalProperties: false
      required: [time_us, event, detail]
      properties:
        time_us: { type: integer, minimum: 0 }
        event: { type: string }
        detail: { type: string }
    ExecutorStatus:
      type: object
      additionalProperties: false
      required:
        - name
        - region
        - version
        - state
        - is_ready
        - is_stopped
        - has_quorum
        - quorum_size
        - quorum_margin
        - pin_slot
        - newest_slot
        - followed_slot
        - clock_offset_ms
        - ledger_round_trip_ms
        - open_intent_count
        - outcome_count
        - submitted_count
        - refusal_counts
        - vote_count
        - ledger_send_count
        - log_sync_count
        - outvoted_count
        - alarm_count
        - log_backlog_ms
        - disk_free_bytes
        - disk_total_bytes
        - damaged_outcome_count
        - provisional_landing_count
        - peers
        - answer_latency
        - time_ms
        - verdict
        - problems
        - last_alarm
        - ledger
        - configuration
      properties:
        group: { type: string, description: This executor's group. All other fields describe only that group. }
        group_count: { type: integer, minimum: 0 }
        name: { type: string }
        region: { type: string }
        version: { type: string }
        state: { type: string }
        is_ready: { type: boolean }
        is_stopped: { type: boolean }
        has_quorum: { type: boolean }
        quorum_size: { type: integer, minimum: 0 }
        quorum_margin: { type: integer }
        pin_slot: { type: integer, minimum: 0 }
        newest_slot: { type: integer, minimum: 0 }
        followed_slot: { type: integer, minimum: 0 }
        clock_offset_ms: { type: [number, "null"] }
        ledger_round_trip_ms: { type: [number, "null"] }
        open_intent_count: { type: integer, minimum: 0 }
        outcome_count: { type: integer, minimum: 0 }
        submitted_count: { type: integer, minimum: 0 }
        failed_count: { type: integer, minimum: 0 }
        retained_since_ms: { type: [integer, "null"], minimum: 0 }
        doubtful_since_ms: { type: [integer, "null"], minimum: 0 }
        doubtful_through_ms: { type: [integer, "null"], minimum: 0 }
        error_counts: { type: object, additionalProperties: { type: integer, minimum: 0 } }
        last_mismatch_field: { type: [string, "null"] }
        last_mismatch_time_ms: { type: [integer, "null"], minimum: 0 }
        token_names: { type: array, items: { type: string } }
        refusal_counts: { type: object, additionalProperties: { type: integer, minimum: 0 } }
        vote_count: { type: integer, minimum: 0 }
        ledger_send_count: { type: integer, minimum: 0 }
        log_sync_count: { type: integer, minimum: 0 }
        outvoted_count: { type: integer, minimum: 0 }
        alarm_count: { type: integer, minimum: 0 }
        log_backlog_ms: { type: number }
        disk_free_bytes: { type: integer, minimum: 0 }
        disk_total_bytes: { type: integer, minimum: 0 }
        damaged_outcome_count: { type: integer, minimum: 0 }
        provisional_landing_count: { type: integer, minimum: 0 }
        peers: { type: array, items: { $ref: "#/components/schemas/PeerStatus" } }
        answer_latency: { type: array, items: { $ref: "#/components/schemas/LatencyBucket" } }
        time_ms: { type: integer, minimum: 0 }
        verdict: { enum: [serving, degraded, not_serving] }
        problems: { type: array, items: { $ref: "#/components/schemas/Problem" } }
        last_alarm: { type: [string, "null"] }
        recovery_wait: { type: [string, "null"] }
        epoch: { type: integer, minimum: 0 }
        members: { type: array, items: { type: string } }
        synced_members: { type: array, items: { type: string } }
        ledger: { $ref: "#/components/schemas/LedgerStatus" }
        configuration: { $ref: "#/components/schemas/Configuration" }
        caps: { type: array, items: { $ref: "#/components/schemas/CapStatus" } }
        checkpoint_slot: { type: integer, description: The executor has every retained outcome before this slot. }
        checkpoint_time_ms: { type: integer, description: The Unix time of that slot's block. }
    CapStatus:
      type: object
      additionalProperties: false
      required: [name, maximum, spent, reserved, period_end_s]
      properties:
        name: { type: string }
        maximum: { type: integer, minimum: 0 }
        spent: { type: integer, minimum: 0 }
        reserved: { type: integer, minimum: 0 }
        period_end_s: { type: integer, minimum: 0 }
    Problem:
      type: object
      additionalProperties: false
      required: [code, description, executors]
      properties:
        code: { type: string }
        description: { type: string }
        executors: { type: array, items: { type: string } }
    LedgerStatus:
      type: object
      additionalProperties: false
      required: [feed_lag_slots, follower_lag_slots, rejection_counts, send_failure_counts, errors, fee_payer_balances]
      properties:
        feed_lag_slots: { type: integer, minimum: 0 }
        follower_lag_slots: { type: integer, minimum: 0 }
        rejection_counts: { type: object, additionalProperties: { type: integer, minimum: 0 } }
        send_failure_counts: { type: object, additionalProperties: { type: integer, minimum: 0 } }
        errors: { type: array, items: { type: string } }
        fee_payer_balances: { type: object, additionalProperties: { type: integer, minimum: 0 } }
        record_payer_balance: { type: [integer, "null"], minimum: 0 }
    Cluster:
      type: object
      additionalProperties: false
      required: [cluster_id, version, cluster_version, groups, partition_map, signed, responder]
      properties:
        responder:
          description: The `machine_name` of the executor that replies. The signature does not cover it.
          type: string
        cluster_id: { type: string }
        version: { type: integer, minimum: 1 }
        cluster_version: { type: integer, minimum: 0 }
        groups:
          type: array
          items:
            type: object
            required: [name, executors]
            properties:
              name: { type: string }
              executors:
                type: array
                items:
                  type: object
                  required: [name, region, url, machine_name]
                  additionalProperties: { type: string }
        partition_map:
          type: array
          items:
            type: object
            required: [partitions, group, ownership_number]
            properties:
              partitions:
                description: Both bounds are inclusive.
                type: object
                required: [start, end]
                additionalProperties: { type: integer, minimum: 0, maximum: 4095 }
              group: { type: string }
              ownership_number: { type: integer, minimum: 0 }
        signed:
          type: object
          required: [payload, signature]
          properties:
            payload: { type: string, description: The other fields as JSON text. }
            signature: { type: string, description: In hex. }
    DocumentReceipt:
      type: object
      additionalProperties: false
      required: [other_document, error, awaited_executors, max_cluster_version, newest_slot]
      properties:
        other_document: { type: [string, "null"], description: The document in force unless it is the offered one. }
        error: { type: [string, "null"] }
        awaited_executors:
          type: array
          description: The members that the executor does not know to have its document.
          items: { type: string }
        is_intact_member:
          description: The executor is an active, synced member with the whole history.
          type: boolean
        keys:
          type: array
          description: The signing keys in force.
          items:
            type: object
            required: [role, address, default_from_slot]
            properties:
              role: { type: string, enum: [fee-payer, authority, signer-secret, record-payer] }
              address: { type: string }
              default_from_slot: { type: [integer, "null"], minimum: 0 }
        listen:
          type: [object, "null"]
          description: The addresses that the process has bound, as `peer`, `catch_up` and `api`.
          additionalProperties: { type: string }
        max_cluster_version: { type: integer, minimum: 0 }
        newest_slot: { type: integer, minimum: 0 }
    Configuration:
      type: object
      additionalProperties: false
      required: [hash, limits_hash, keys, strategies, reload_error]
      properties:
        hash: { type: string }
        limits_hash: { type: string }
        tokens_hash: { type: string }
        document: { type: string }
        cluster_version: { type: integer, minimum: 0 }
        transaction_limits: { type: object, additionalProperties: { type: integer, minimum: 0 } }
        keys: { type: array, items: { type: string } }
        strategies: { type: array, items: { type: string } }
        reload_error: { type: [string, "null"] }
        fee_payers: { type: array, items: { $ref: "#/components/schemas/FeePayerStatus" } }
    FeePayerStatus:
      type: object
      additionalProperties: false
      required: [address, is_pending, default_from_slot, is_funded]
      properties:
        address: { type: string }
        is_pending: { type: boolean }
        default_from_slot: { type: [integer, "null"], minimum: 0 }
        is_funded: { type: [boolean, "null"] }
    HistorySample:
      type: object
      additionalProperties: false
      required: [time_ms, submitted_count, refusal_counts, answer_counts]
      properties:
        time_ms: { type: integer, minimum: 0 }
        is_current:
          description: False while the executor recovers, or lacks a quorum or the ledger, and so counts outcomes late or never.
          type: boolean
        submitted_count: { type: integer, minimum: 0 }
        refusal_counts: { type: object, additionalProperties: { type: integer, minimum: 0 } }
        failed_count: { type: integer, minimum: 0 }
        error_counts: { type: object, additionalProperties: { type: integer, minimum: 0 } }
        answer_counts:
          description: The count of each bucket of ExecutorStatus.answer_latency.
          type: array
          items: { type: integer, minimum: 0 }
    ClearedAlarms:
      type: object
      additionalProperties: false
      required: [executor, alarm_count]
      properties:
        executor: { type: string }
        alarm_count: { type: integer, minimum: 0 }
        quorum_size: { type: integer, minimum: 2 }
    PeerStatus:
      type: object
      additionalProperties: false
      required:
        - name
        - region
        - health
        - slot_lag
        - clock_offset_ms
        - round_trip_ms
        - mismatch_count
        - last_mismatch_field
        - handshake_error
        - configuration_hash
      properties:
        name: { type: string }
        region: { type: string }
        health: { type: string }
        slot_lag: { type: [integer, "null"], minimum: 0 }
        clock_offset_ms: { type: [number, "null"] }
        round_trip_ms: { type: [number, "null"] }
        mismatch_count: { type: integer, minimum: 0 }
        last_mismatch_field: { type: [string, "null"] }
        handshake_error: { type: [string, "null"] }
        configuration_hash: { type: [string, "null"] }
        last_mismatch_time_ms: { type: [integer, "null"], minimum: 0 }
    LatencyBucket:
      type: object
      additionalProperties: false
      required: [upper_bound_ms, count]
      properties:
        upper_bound_ms: { type: [number, "null"] }
        count: { type: integer, minimum: 0 }
