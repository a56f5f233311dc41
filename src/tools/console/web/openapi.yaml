openapi: 3.1.0
info:
  title: Harborline console
  version: "1"
  description: >
    What `harborline console` serves. Every request acts as the operator whose directory the console was given.
    Later releases may add fields. Times are Unix seconds, lengths are metres, and places are WGS84. An answer
    with `silent_regions` may be incomplete. A console with `--owner` answers only `/standings`.
servers: [{url: /api}]
security: [{secret: []}]

paths:
  /overview:
    get:
      summary: The health of each region, node and make, as of the last second
      responses:
        "200": {description: The overview, content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}}
        default: &refusal {$ref: "#/components/responses/Refusal"}
  /city:
    get:
      summary: The map
      responses:
        "200":
          description: A GeoJSON FeatureCollection
          content: {application/json: {schema: {type: object, required: [type, features]}}}
        default: *refusal
  /scenes:
    get:
      summary: The regions' latest scenes, each cut to its own segment
      description: The console follows a region once it is asked, so the first answer is empty.
      parameters:
        - &regions {name: regions, in: query, required: true, description: "Their numbers, such as 0,3", schema: {type: string}}
      responses:
        "200": {description: The scenes, content: {application/json: {schema: {$ref: "#/components/schemas/Scenes"}}}}
        default: *refusal
  /standings:
    get:
      summary: The vehicles that have no weight or a likely fault, as `harborline vehicles --json` has them
      description: The console watches from the first request until two minutes after the last.
      responses:
        "200": {description: The list, content: {application/json: {schema: {$ref: "#/components/schemas/Standings"}}}}
        default: *refusal
  /flags:
    get:
      summary: The newest 2,000 flags in each state
      responses:
        "200":
          description: The list
          content:
            application/json:
              schema:
                type: object
                required: [flags, silent_regions, unlisted, unnamed]
                properties:
                  flags: {type: array, items: {$ref: "#/components/schemas/Flag"}}
                  silent_regions: &names {type: array, items: {type: string}}
                  unlisted: {type: integer, description: Flags beyond that limit}
                  unnamed: {type: integer, description: Flags whose vehicle's name is not yet published}
        default: *refusal
  /evidence:
    get:
      summary: A flag with its evidence. The audit notes the reading
      parameters: [{name: flag, in: query, required: true, schema: {type: string}, example: v17-1}]
      responses:
        "200": {description: The flag, content: {application/json: {schema: {$ref: "#/components/schemas/Evidence"}}}}
        default: *refusal
  /decide:
    post:
      summary: Confirms, holds or clears flags. It needs a reviewer, and is safe to repeat
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [decision, flags, reason]
              properties:
                decision: &decision {enum: [confirmed, held, cleared]}
                flags: {type: array, items: {type: string}, description: A clear must name all of a vehicle's open flags}
                reason: {type: string}
                seen:
                  description: Each flag's state when it was chosen, or else `held`. A clear fails if it has grown firmer
                  type: object
                  additionalProperties: {enum: [open, held, confirmed]}
      responses:
        "200":
          description: An outcome for each flag. One that has no failure is on record
          content:
            application/json:
              schema:
                type: object
                required: [decision, failed, outcomes]
                properties:
                  decision: *decision
                  failed: {type: integer}
                  outcomes:
                    type: array
                    items:
                      type: object
                      required: [flag, failure]
                      properties: {flag: {type: string}, failure: &text {type: [string, "null"]}}
        default: *refusal
  /vehicles:
    get:
      summary: Finds up to 20 enrolled vehicles by a part of the name
      parameters: [{name: search, in: query, required: true, schema: {type: string}}]
      responses:
        "200": {description: Their names, content: {application/json: {schema: *names}}}
        default: *refusal
  /dossier:
    get:
      summary: A vehicle's trust and open flags, from its holder
      parameters: [{name: vehicle, in: query, required: true, schema: {type: string}}]
      responses:
        "200": {description: The dossier, content: {application/json: {schema: {$ref: "#/components/schemas/Dossier"}}}}
        default: *refusal
  /erased:
    get:
      summary: Whether a text names an erased vehicle or one of its flags
      parameters: [{name: text, in: query, required: true, schema: {type: string}}]
      responses:
        "200": {description: The answer, content: {application/json: {schema: {type: boolean}}}}
        default: *refusal
  /audit:
    get:
      summary: Flags and operators' acts, as `harborline audit` has them. The audit notes the export
      responses:
        "200":
          description: The audit
          headers: {Harborline-Silent-Regions: {description: Present if it may be incomplete, schema: {type: string}}}
          content: {text/csv: {schema: {type: string}}}
        default: *refusal
  /archive:
    get:
      summary: The time that the archive covers
      responses:
        "200":
          description: Null if the console has no archive, or that is empty
          content: {application/json: {schema: {oneOf: [{type: "null"}, {$ref: "#/components/schemas/Span"}]}}}
        default: *refusal
  /past:
    get:
      summary: The regions' scenes at a time in the archive
      parameters:
        - *regions
        - {name: time, in: query, required: true, description: RFC 3339 or Unix seconds, schema: {type: string}}
      responses:
        "200":
          description: The scenes, and what the archive may lack of that time
          content:
            application/json:
              schema:
                type: object
                required: [answers, holes]
                properties:
                  answers: {$ref: "#/components/schemas/Scenes"}
                  holes:
                    type: array
                    items: {$ref: "#/components/schemas/Span", properties: {region: *text, cause: {type: string}}}
        default: *refusal

webhooks:
  event:
    post:
      summary: What `harborline events` sends, again and again until it gets a status of 2xx
      security: []
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Event"}}}}
      responses: {"2XX": {description: The event is safe with the receiver}}

components:
  securitySchemes:
    secret: {type: http, scheme: bearer, description: "What follows the # in the address that the console prints"}
  responses:
    Refusal:
      description: >
        400 if the request is wrong or the cluster did not answer, 401 without the secret, 403 for a revoked operator
        or an owner, and 404 for an unknown request.
      content: {application/json: {schema: {type: object, required: [error], properties: {error: {type: string}}}}}
  schemas:
    Span: {type: object, required: [from, to], properties: {from: {type: number}, to: {type: number}}}
    Overview:
      type: object
      required: [regions, nodes, makes, zones, open_flags, held_flags, operator, may_decide]
      properties:
        operator: {type: string}
        may_decide: {type: boolean}
        open_flags: {type: integer}
        held_flags: {type: integer}
        null_trust: &number {type: [number, "null"]}
        cluster_version: {type: integer}
        map_generation: {type: integer, description: It changes with /city}
        flags_revision: {type: string, description: It changes with /flags}
        erasures: {type: integer, description: It changes with each erasure}
        regions:
          type: array
          items:
            type: object
            required: [region, health, leader, replicas, alarms, troubles]
            properties:
              region: {type: string}
              health: {enum: [healthy, exposed, down]}
              leader: *text
              replicas: {type: array, items: {type: object, properties: {node: {type: string}, ready: {type: boolean}}}}
              alarms: *names
              troubles: *names
              reports: *number
              refused: *number
              dossiers: *number
              pairs: *number
              sums: *number
              second_tier: *number
              slowest_answer_ms: *number
        nodes:
          type: array
          items:
            type: object
            required: [node, state]
            properties:
              node: {type: string}
              state: {enum: [up, recovering, draining, drained, out, silent]}
              advice:
                type: [object, "null"]
                properties: {what: {type: string}, next: {type: string}, action: {type: string}}
              software: {type: string}
              null_trust: *number
              serving: {type: integer}
              clock_offset_ms: {type: number}
        makes:
          type: array
          items:
            type: object
            required: [make, vehicles, alarm]
            properties:
              make: {type: string}
              model: {type: string}
              version: {type: string}
              vehicles: {type: integer}
              on_trial: {type: boolean}
              judged_s: {type: number}
              flagged: {type: number}
              flagged_in_ten_minutes: {type: integer}
              alarm: {type: boolean}
        zones:
          type: array
          items:
            type: object
            properties: {zone: {type: string}, nodes: *names, answering: {type: integer}, loss_would_stop: *names}
    Scenes:
      type: array
      items:
        type: object
        required: [age, scene]
        properties:
          age: {type: number, description: Seconds since the console heard it}
          scene:
            description: A `scene` of the log, as the manual's file formats have it
            type: object
            required: [segment, frame, t, stale, degraded, objects, vehicles]
    Standing:
      type: object
      required: [vehicle, trust, cause]
      properties:
        vehicle: {type: string}
        trust: *number
        cause: {type: [string, "null"], description: "Why it has no weight, in the glossary's words"}
        t: {type: number, description: When it was last heard}
        make: {type: string}
        group: *text
        segment: *text
        region: *text
    Standings:
      type: object
      required: [vehicles, heard, watched_s, examined, unexamined_reports, silent_regions]
      properties:
        vehicles:
          type: array
          items:
            $ref: "#/components/schemas/Standing"
            properties:
              fault: {enum: [frozen, dead, late, turned, out_of_place, partly_blind, other, null]}
              finding: *text
        heard: {type: integer}
        watched_s: {type: number}
        examined: {type: boolean, description: Faults are sought only for a reviewer}
        unexamined_reports: {type: integer}
        unchecked_vehicles: {type: integer, description: "Lately flagged and then stopped, and not yet looked up"}
        silent_regions: *names
    FlagEvent:
      type: object
      required: [event, t, by, reason]
      properties: {event: {enum: [held, confirmed, cleared, worked_off]}, t: *number, by: *text, reason: *text}
    Flag:
      description: If its record was lost or erased, its time, kind and place are null
      type: object
      required: [id, vehicle, t, kind, state, open, held, history]
      properties:
        type: {const: flag}
        id: {type: string}
        vehicle: {type: string}
        serial: {type: integer}
        t: *number
        kind: {enum: [hidden, phantom, altered, null]}
        class: *text
        lat: *number
        lon: *number
        segment: *text
        region: *text
        make: {type: string}
        group: *text
        witnessed_by: *names
        state: {enum: [held, open, confirmed, worked_off, cleared, closed, unknown]}
        last_known: {enum: [held, open, confirmed, worked_off, cleared, closed]}
        open: {type: [boolean, "null"]}
        held: {type: [boolean, "null"]}
        hold: *text
        held_because: *text
        spread: {type: boolean}
        cleared: {oneOf: [{type: "null"}, {$ref: "#/components/schemas/FlagEvent"}]}
        history: {type: array, items: {$ref: "#/components/schemas/FlagEvent"}}
    Evidence:
      $ref: "#/components/schemas/Flag"
      required: [evidence]
      properties:
        evidence:
          description: Moments before the flag, as the manual has them for `flags show`
          type: array
          items: {type: object, required: [before_flag, standpoint, claimed, reference, witnesses, occluders, trust]}
        factors: {type: array, items: {type: object, required: [name, value, nats]}}
    Dossier:
      type: object
      required: [vehicle, trust, down_weighted, flags, open_flags, holder, version]
      properties:
        vehicle: {type: string}
        make: {type: string}
        group: *text
        holder: {type: string}
        version: {type: integer}
        trust: {type: number}
        down_weighted: {type: boolean}
        flags: {type: integer}
        open_flags: *names
        flags_raised: {type: integer}
        held: {type: boolean}
        work_off_in_s: *number
        on_trial: {type: boolean}
        on_probation: {type: boolean}
        revoked: {type: boolean}
        behind: {type: boolean}
        lost_position: {type: boolean}
        broad_mean: {type: number}
        slow_sum: {type: number}
        aligned_by_m: {type: number}
        aligned_by_deg: {type: number}
        aligned_by_s: {type: number}
        pairs: {type: array, items: {type: object, required: [tier, kind, class, sum, pair_score, lat, lon]}}
    Event:
      type: object
      required: [id, t, type, text]
      properties:
        id: {type: string, description: A repeat has the same}
        t: *number
        type: {enum: [flag, decision, weight_lost, weight_regained, alarm, alarm_ended]}
        text: {type: string, description: A line for a person}
        vehicle: {type: string}
        flag: {$ref: "#/components/schemas/Flag", description: "As it stood when the event was made, with no witnesses"}
        decision: {enum: [held, confirmed, cleared, worked_off, reopened]}
        by: {type: [string, "null"], description: Null for a rule}
        reason: *text
        trust: *number
        cause: *text
        make: {type: string}
        group: *text
        segment: *text
        region: *text
        alarm: {enum: [region_down, records_lost, node_silent, disk_failed, wrong_clock, too_many_flags]}
        subject: {type: string, description: "The region, node or make"}
        ends: {type: string, description: The id of the `alarm` or `weight_lost` that this ends}
