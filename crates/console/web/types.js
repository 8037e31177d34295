// The replies that the console reads. crates/api has the originals.

/**
 * @typedef {{lat: number, lon: number}} Position
 * @typedef {[lon: number, lat: number]} Corner
 * @typedef {{type: "Polygon", coordinates: Corner[][]}} Area
 * @typedef {{geometry: {coordinates: Corner}, properties: {device: string, age_ms: number | null}}} Feature
 * @typedef {"evacuate" | "reassign" | "notice"} Kind
 * @typedef {{whole_on?: string, out_of_reach?: string[], behind?: string[], absent: number}} Sight
 * @typedef {{code: string, text: string, names?: string[]}} Doubt
 * @typedef {{stale?: boolean, unheard?: string[], partial?: Sight, doubts?: Doubt[]}} Caveats
 * @typedef {"before_start" | "order_unknown" | "age_unknown" | "unconfirmed"} RepeatReason
 * @typedef {Pick<Command, "id" | "issuer" | "by" | "kind" | "text" | "area" | "zone" | "replaces" | "doubts"> & {type: string, reason?: RepeatReason}} Entry
 * @typedef {{entries: Entry[], alerts?: Entry[], next: string}} Inbox
 *
 * @typedef {object} Link
 * @property {string} peer
 * @property {boolean} up
 * @property {"post" | "parent" | "child" | "spare"} role
 * @property {number | null} silent_ms
 * @property {number | null} rtt_ms
 * @property {number} loss_out
 * @property {number} loss_in
 * @property {number} kbps_out
 * @property {number} kbps_in
 *
 * @typedef {object} Net
 * @property {"parent" | "own" | "standby"} role
 * @property {string} head
 * @property {string | null} channel
 * @property {string[]} heard
 * @property {string | null} address
 * @property {boolean} connected
 * @property {number} busy
 *
 * @typedef {object} Request A leader's.
 * @property {string} id
 * @property {string} unit
 * @property {"evacuate" | "notice" | "cancel" | "account"} kind
 * @property {string} text
 * @property {"given" | "not_sent" | "unknown"} state
 * @property {boolean} trying
 * @property {string} [error]
 * @property {string} [order]
 * @property {number} age_ms
 *
 * @typedef {object} Status
 * @property {number} uptime_ms
 * @property {string[]} [leads]
 * @property {Request[]} [requests]
 * @property {string} node
 * @property {string} tier
 * @property {string} fingerprint
 * @property {string | null} parent
 * @property {"catching_up" | "ready"} state
 * @property {{unit: string, in_reach: boolean}[]} chain
 * @property {{unit: string, in_reach: boolean}[]} [posts]
 * @property {Link[]} links
 * @property {Net[]} [nets]
 * @property {Record<string, number>} counters
 * @property {string[]} [unheard]
 * @property {string[]} [clashes]
 * @property {boolean} [revoked]
 * @property {boolean} [cannot_save]
 * @property {string} [via]
 * @property {string} [stranger]
 * @property {string} [maybe_crew]
 * @property {Record<string, number>} [maybe_capabilities]
 * @property {boolean} [off_shift]
 * @property {Doubt[]} [doubts]
 *
 * @typedef {object} Summary
 * @property {string} unit
 * @property {number | null} age_ms
 * @property {number | null} oldest_ms
 * @property {number} devices
 * @property {number} present
 * @property {Record<string, number>} capabilities
 * @property {Record<string, {count: number, sum: number, min: number, max: number}>} readings
 * @property {boolean} [stale]
 * @property {string[]} [unheard]
 * @property {Doubt[]} [doubts]
 *
 * @typedef {{name: string, tier: string, parent: number | null}} Unit
 *
 * @typedef {object} Columns
 * @property {string[]} name
 * @property {string[]} [kind]
 * @property {number[]} crew
 * @property {boolean[]} present
 * @property {number[]} [off_shift] Not a column, but places.
 * @property {(number | null)[]} lat
 * @property {(number | null)[]} lon
 * @property {(number | null)[]} age_ms
 *
 * @typedef {{units: Unit[], devices: Columns} & Caveats} Whereabouts
 *
 * @typedef {object} Command
 * @property {string} id
 * @property {string} issuer
 * @property {Kind} kind
 * @property {string} target
 * @property {string[]} [target_names]
 * @property {Area} [area]
 * @property {boolean} [spared]
 * @property {number} [outside]
 * @property {string} text
 * @property {string | null} to
 * @property {"standing" | "cancelled" | "expired" | "replaced"} state
 * @property {string} [by] The leader who gave it.
 * @property {Position} [zone]
 * @property {string[]} [replaces]
 * @property {string[]} [replaced_by]
 * @property {string[]} [rivals]
 * @property {number} [safe]
 * @property {"overruled" | "undecided" | "not_for_it"} [unmoved]
 * @property {string} [note]
 * @property {Doubt[]} [doubts]
 * @property {number} applied
 * @property {number} accepted
 *
 * @typedef {Command & {age_ms: number | null, unordered?: boolean, expires_s: number | null, clears: string | null, unable: number, pending: number, left: number, released?: number, maybe_left?: number, maybe_targets?: number, answer_version?: number, answer_mark?: string, accounted?: number, not_safe?: number, withdrawn?: boolean, partial?: Sight}} Tally
 * @typedef {{tallies: Tally[], total: number, standing: number} & Caveats} Tallies
 *
 * @typedef {{device: string, had_order: boolean, reply: "accepted" | "unable" | "safe" | null, had_cancellation?: boolean, was_outside?: boolean}} Released
 *
 * @typedef {"mayday" | "unable" | "lacks_order" | "silent" | "inside" | "no_answer" | "on_the_way"} Why
 * @typedef {{device: string, why: Why, silent_ms: number | null, crew?: string, position?: Position, position_age_ms?: number}} NotSafe
 * @typedef {{device: string, by: string, text: string, age_ms: number | null}} Account
 * @typedef {{device: string, text?: string, people: number | null, position: Position | null, age_ms: number | null}} SafeAnswer
 *
 * @typedef {object} Names
 * @property {NotSafe[]} [not_safe] Only an evacuation has these three.
 * @property {Account[]} [accounted]
 * @property {SafeAnswer[]} [safe_answers]
 * @property {string} next
 * @property {number} targets
 * @property {number | null} targets_age_ms
 * @property {string[]} pending
 * @property {string[]} unable
 * @property {string[]} left
 * @property {Released[]} [released]
 * @property {string[]} [shown_unsaved]
 * @property {string[]} [maybe_left]
 * @property {string[]} [maybe_targets]
 * @property {string[]} [off_shift]
 * @property {string[]} [applied_names]
 * @property {string[]} [outside_names]
 * @property {Record<string, string>} [reasons]
 * @property {Record<string, string[]>} [via]
 * @property {string[]} [accepted_names]
 * @property {{crews: string[], present: boolean[]} & Record<"crew" | "lat" | "lon" | "age_ms", (number | null)[]>} [last_seen]
 * @typedef {Command & Names & Caveats} RollCall
 *
 * @typedef {object} Mayday
 * @property {string} id
 * @property {string} device
 * @property {string} crew
 * @property {string} text
 * @property {number | null} age_ms
 * @property {Position | null} position
 * @property {Position | null} last_position
 * @property {number | null} last_position_age_ms
 * @property {boolean} [revoked]
 * @property {Doubt[]} [doubts]
 * @typedef {{id: string, by: string, text: string, learned_ms: number}} Cleared
 * @typedef {{unit: string, maydays: Mayday[], total: number, next: string, rest?: string, cleared?: Cleared[], is_cleared?: boolean} & Caveats} Maydays
 *
 * @typedef {{id: string, from: string, to: string, text: string, age_ms: number | null, received?: boolean, pending?: string[], direct_only?: boolean} & Caveats} Message
 *
 * @typedef {object} Report
 * @property {string} id
 * @property {string} origin
 * @property {number | null} age_ms
 * @property {string | null} kind
 * @property {string | null} text
 * @property {Position | null} position
 * @property {Record<string, number>} readings
 * @property {boolean} [revoked]
 * @property {Doubt[]} [doubts]
 *
 * @typedef {{events: Report[], next: string}} Events
 */

export {};
