-- A Wireshark dissector for version 3 of the Pumice protocol, which docs/development/protocol.md specifies.

local protocol = Proto("pumice", "Pumice")
protocol.prefs.ports = Pref.range("UDP ports", "7400-7401", "The data and control ports", 65535)

local VERSION = 3
local HEADER_LENGTH = 8
local FRAME_HEADER_LENGTH = 3
local TRAILER_LENGTH = 24
local FLAG_AUTHENTICATED = 0x01
local SESSION_OPTION_PREFIX = "FD105055"

local experts = {
    malformed = ProtoExpert.new("pumice.malformed", "Malformed", expert.group.MALFORMED, expert.severity.ERROR),
    unknown = ProtoExpert.new("pumice.unknown", "Unknown", expert.group.UNDECODED, expert.severity.WARN),
    bad_crc = ProtoExpert.new("pumice.backup.bad_crc", "Damaged backup", expert.group.CHECKSUM, expert.severity.ERROR),
}
protocol.experts = { experts.malformed, experts.unknown, experts.bad_crc }

-- A reader is a function (cursor, tree) that adds one value to `tree` and advances `cursor`.

local fields = {}

local function define_field(name, type_name, ...)
    fields[name] = fields[name] or ProtoField[type_name]("pumice." .. name, name, ...)
    return fields[name]
end

local function count_remaining(cursor)
    return cursor.limit - cursor.offset
end

local function take_bytes(cursor, length)
    if length > count_remaining(cursor) then
        error(("expected %d bytes, found %d"):format(length, count_remaining(cursor)), 0)
    end
    cursor.offset = cursor.offset + length
    return cursor.buffer(cursor.offset - length, length)
end

local function define_fixed(name, length, type_name, ...)
    local field = define_field(name, type_name, ...)
    return function(cursor, tree)
        local range = take_bytes(cursor, length)
        return range, tree:add(field, range)
    end
end

local function define_integer(name, length)
    return define_fixed(name, length, "uint" .. 8 * length, base.DEC)
end

local function define_hex(name, length)
    return define_fixed(name, length, "uint" .. 8 * length, base.HEX)
end

local function define_enum(name, labels)
    local values = {}
    for index, label in ipairs(labels) do
        values[index - 1] = label
    end
    return define_fixed(name, 1, "uint8", base.DEC, values)
end

local function define_rest(name, type_name)
    local field = define_field(name, type_name)
    return function(cursor, tree)
        if count_remaining(cursor) > 0 then
            tree:add(field, take_bytes(cursor, count_remaining(cursor)))
        end
    end
end

local function read_all(readers, cursor, tree)
    for _, read in ipairs(readers) do
        read(cursor, tree)
    end
end

local function define_group(label, readers)
    return function(cursor, tree)
        local start = cursor.offset
        local subtree = tree:add(cursor.buffer(start, 0), label)
        read_all(readers, cursor, subtree)
        subtree:set_len(cursor.offset - start)
    end
end

-- An optional value is a list of 0 or 1.
local function define_list(read)
    return function(cursor, tree)
        for _ = 1, take_bytes(cursor, 1):uint() do
            read(cursor, tree)
        end
    end
end

local function define_repetition(read)
    return function(cursor, tree)
        while count_remaining(cursor) > 0 do
            read(cursor, tree)
        end
    end
end

-- Older senders omit these fields, which take `length` bytes.
local function define_suffix(length, readers)
    return function(cursor, tree)
        if count_remaining(cursor) >= length then
            read_all(readers, cursor, tree)
        end
    end
end

local read_extension_tag = define_integer("extension.tag", 1)
local read_extension_length = define_integer("extension.length", 1)
local read_unknown_value = define_rest("extension.value", "bytes")

-- `readers` is indexed by tag. Tag 0 starts the padding.
local function define_extensions(readers)
    return function(cursor, tree)
        while count_remaining(cursor) > 0 and cursor.buffer(cursor.offset, 1):uint() ~= 0 do
            local tag = read_extension_tag(cursor, tree):uint()
            local length = read_extension_length(cursor, tree):uint()
            local value = { buffer = take_bytes(cursor, length), offset = 0, limit = length }
            read_all({ readers[tag] or read_unknown_value, read_unknown_value }, value, tree)
        end
    end
end

local read_ipv4, read_ipv6 = define_fixed("ipv4", 4, "ipv4"), define_fixed("ipv6", 16, "ipv6")

local function read_ip(cursor, tree)
    local version = take_bytes(cursor, 1):uint()
    local read = ({ [4] = read_ipv4, [6] = read_ipv6 })[version] or error("unknown IP version " .. version, 0)
    read(cursor, tree)
end

local read_port = define_integer("port", 2)

local function define_address(label)
    return define_group(label, { read_ip, read_port })
end

local read_cluster_time = define_integer("cluster_time_millis", 8)
local read_endpoint_id = define_integer("endpoint_id", 4)
local read_zone = define_hex("zone", 4)
local read_min_epoch = define_integer("min_epoch", 8)
local read_log_position = { define_hex("process_id", 8), define_integer("log_sequence", 8) }
local read_incarnation = define_hex("incarnation", 4)
local read_session_id = define_hex("session_id", 8)
local read_service_id = define_hex("service_id", 8)
local read_nonce = define_hex("nonce", 8)
local read_cookie = define_hex("cookie", 8)
local read_syn_cookie = define_hex("syn_cookie", 4)
local read_plain_reject_reason = define_integer("plain_reject_reason", 1)
local read_token = define_hex("token", 8)
local read_key_id = define_integer("key_id", 2)
local read_list_version = define_hex("list_version", 8)
local read_offset = define_integer("offset", 2)
local read_first_id = define_integer("first_id", 4)
local read_attempt = define_integer("attempt", 1)
local read_is_validated = define_integer("is_validated", 1)
local read_lane_count = define_integer("lane_count", 1)
local read_padding_length = define_integer("padding_length", 2)
local read_lease_nonce = define_group("lease nonce", { define_integer("issued_micros", 8), define_hex("nonce_tag", 8) })
local read_gateway = define_group("gateway", {
    define_address("data address"),
    define_address("control address"),
    read_lane_count,
    define_enum("state", { "starting", "ready", "draining" }),
})
local read_total_count = define_integer("total_count", 2)
local read_list_signature = define_suffix(96, {
    define_fixed("list.public_key", 32, "bytes"), define_fixed("list.signature", 64, "bytes"),
})

-- A signature may follow the last gateway of the list.
local function read_list_page(cursor, tree)
    local total_count = read_total_count(cursor, tree):uint()
    local index = read_offset(cursor, tree):uint()
    while index < total_count and count_remaining(cursor) > 0 do
        read_gateway(cursor, tree)
        index = index + 1
    end
    read_list_signature(cursor, tree)
end
local read_claims = define_group("claims", {
    read_endpoint_id, define_list(read_ipv4), define_list(read_ipv6), define_list(read_service_id),
})
local read_quota = define_list(define_group("quota", { define_hex("source_key", 8), define_integer("max_count", 4) }))
local read_link_token = define_group("link token", { read_endpoint_id, define_hex("link_secret", 8) })
local read_lookup_id = define_hex("lookup_id", 8)
local read_tcp_sequence = define_integer("tcp_sequence", 4)
local read_threshold = define_group("threshold", {
    read_service_id, define_enum("flow_hash_kind", { "tuple", "source" }), define_hex("max_draw", 4),
})
local read_offer = define_group("offer", {
    read_service_id, read_port, define_integer("weight", 2), define_integer("is_healthy", 1),
    define_integer("flow_count", 4),
    define_integer("received_kibibytes", 4), define_integer("sent_kibibytes", 4),
    define_list(define_integer("response_time_bit_lengths", 1)),
})
local read_service_sequence = define_integer("service_sequence", 8)
local read_member = define_list(define_group("member", { define_integer("group_id", 4), define_hex("salt", 8) }))
local read_public_key = define_fixed("public_key", 32, "bytes")
local read_network = define_hex("network", 8)
local read_signature = define_group("signature", {
    define_fixed("key_salt", 16, "bytes"), read_public_key, define_fixed("signature", 64, "bytes"),
})
local read_secret = define_hex("secret_fingerprint", 8)
local read_key_usage = define_group("key usage", { read_key_id, define_integer("backup_count", 4) })
local read_key_counts = define_list(define_group("key count", {
    read_key_id, define_hex("counted_key_check", 2), define_integer("key_backup_count", 4),
}))
local read_egress_uses = define_list(define_group("egress use", {
    read_ip, define_address("server"), define_integer("egress_flow_count", 4), define_integer("max_port_count", 2),
    define_integer("refusal_count", 4),
}))
local read_key = define_group("key", { read_key_id, define_hex("fingerprint", 8) })
local read_key_summary = define_group("keys", { define_integer("oldest_key_id", 2), read_key })

local read_config_version = define_group("version", { define_integer("generation", 8), define_hex("config_digest", 8) })
local read_config_report = define_list(define_group("configuration", {
    read_config_version, read_secret, define_hex("first_retired_id", 8),
    define_list(define_group("retired entry", { define_hex("retired_id", 8), define_integer("flow_count", 4) })),
}))
local read_packet_info = define_group("packet info", {
    define_integer("fragment_length", 2), define_integer("is_internal", 1),
})
local read_udp_tuple = define_group("tuple", { define_address("source"), define_address("destination") })
local read_reservation = define_hex("reservation", 8)
local read_idle_seconds = define_integer("idle_seconds", 4)
local read_return_count = define_integer("return_count", 1)
local read_connection_id = define_fixed("connection_id", 16, "bytes")
local read_flow_offer = define_group("flow offer", {
    read_port, read_idle_seconds, read_threshold, read_quota,
})
local read_generation = define_integer("mapping_generation", 8)
local read_flow = define_group("flow", {
    define_integer("ip_protocol", 1), define_address("source"), define_address("destination"),
})
local read_page_index = define_integer("page_index", 2)

local function read_padding(cursor, tree)
    take_bytes(cursor, read_padding_length(cursor, tree):uint())
end

local function compute_crc32(range)
    local crc, bytes = bit.bnot(0), range:bytes()
    for index = 0, bytes:len() - 1 do
        crc = bit.bxor(crc, bytes:get_index(index))
        for _ = 1, 8 do
            crc = bit.bxor(bit.rshift(crc, 1), bit.band(crc, 1) * 0xedb88320)
        end
    end
    return bit.bnot(crc)
end

local backup_field = define_field("backup", "bytes")
local backup_header = { define_integer("backup.version", 1), read_key_id, read_session_id }
local read_address_counter = define_integer("address_counter", 2)
local read_address_hash = define_hex("address_hash", 4)
local read_sealed_record = define_rest("backup.sealed_record", "bytes")
local read_crc = define_hex("backup.crc", 4)

local function read_backup(cursor, tree)
    local range = take_bytes(cursor, take_bytes(cursor, 1):uint())
    local subtree = tree:add(backup_field, range)
    local inner = { buffer = range, offset = 0, limit = range:len() - 4 }
    read_all(backup_header, inner, subtree)
    if range(0, 1):uint() ~= 1 then
        read_address_counter(inner, subtree)
    end
    read_sealed_record(inner, subtree)
    inner.limit = range:len()
    local crc, item = read_crc(inner, subtree)
    if bit.tobit(crc:uint()) ~= compute_crc32(range(0, range:len() - 4)) then
        item:add_proto_expert_info(experts.bad_crc)
    end
end

local ip_dissectors = { [4] = Dissector.get("ip"), [6] = Dissector.get("ipv6") }
local read_session_option = define_group("session option", { read_endpoint_id, read_session_id })

local function read_packet(cursor, tree)
    local packet = take_bytes(cursor, math.max(count_remaining(cursor), 1))
    local version = packet(0, 1):bitfield(0, 4)
    local dissector = ip_dissectors[version] or error("unknown IP version " .. version, 0)
    local option_offset = (version == 4 and 20 or 40) + 20
    if packet:len() >= option_offset + 16 and packet(option_offset, 4):bytes():tohex() == SESSION_OPTION_PREFIX then
        read_session_option({ buffer = packet, offset = option_offset + 4, limit = packet:len() }, tree)
    end
    dissector:call(packet:tvb(), cursor.info, tree)
end

local read_datagram

-- A gateway relays a datagram at most once.
local function read_relayed_datagram(cursor, tree)
    assert(not cursor.is_relayed, "a Relay frame is inside another")
    read_datagram(take_bytes(cursor, count_remaining(cursor)), cursor.info, tree, true)
end

local read_target_kind = define_enum("target_kind", { "endpoint", "gateway", "zone" })
local target_readers = { [0] = read_endpoint_id, define_address("gateway address"), read_zone }

local function read_eviction_target(cursor, tree)
    local read_target = target_readers[read_target_kind(cursor, tree):uint()] or error("unknown target kind", 0)
    read_target(cursor, tree)
end

local frames = {
    [1] = { "Packet", { read_packet } },
    [2] = { "Open", { define_integer("retransmission_count", 1), read_cookie, read_padding, read_packet } },
    [3] = { "Syn", {
        read_attempt, read_is_validated, define_integer("lowest_port", 2), define_integer("highest_port", 2),
        define_list(define_group("origin", {
            define_address("client"), define_address("service"), define_address("underlay"),
        })),
        read_quota, read_backup, read_packet,
    } },
    [4] = { "Accept", { read_nonce, read_address_hash, read_backup, read_packet } },
    [5] = { "Reject", {
        define_enum("reject_reason", { "conflict", "not listening", "overloaded", "cookie required", "quota reached" }),
        read_attempt, read_is_validated, define_integer("free_port", 2), read_backup, read_packet,
    } },
    [6] = { "Refuse", { read_nonce, define_enum("refuse_reason", {
        "missing option", "no route", "no backend", "ports exhausted", "not listening", "overloaded", "forbidden",
        "own service",
        "access denied",
        "egress conflict",
        "limit reached",
    }) } },
    [7] = { "Cookie", { read_nonce, read_cookie } },
    [8] = { "Query", { read_session_id } },
    [9] = { "Backup", { read_backup } },
    [10] = { "Deny", {
        read_session_id, define_integer("peer_id", 4), define_enum("deny_reason", { "unknown", "closed", "damaged" }),
    } },
    [11] = { "Reset", {
        read_session_id, define_enum("reset_cause", { "denied", "closed", "peer departed", "backup lost" }),
    } },
    [12] = { "Unreachable", { read_session_id } },
    [13] = { "Reseal", { read_backup } },
    [14] = { "Repair", {
        read_backup, define_suffix(8, { read_network }),
        define_suffix(134, { read_session_id, read_endpoint_id, read_address_counter, read_cookie, read_signature }),
    } },
    [15] = { "Probe", { read_token, read_padding } },
    [16] = { "ProbeReply", { read_token, read_list_version } },
    [17] = { "ListRequest", { read_token, read_offset, read_padding } },
    [18] = { "List", {
        read_token, read_list_version, read_list_page,
    } },
    [19] = { "Heartbeat", {
        read_claims, read_member, define_integer("epoch", 8), define_integer("uptime_millis", 8),
        define_integer("sequence", 1), read_lease_nonce, define_integer("nonce_credit_millis", 4),
        define_list(define_integer("settled_epoch", 8)), define_integer("moved_at_millis", 8),
        define_integer("is_leased", 1), define_list(read_key_summary),
        define_integer("is_goodbye", 1), define_integer("flow_count", 4),
        define_list(read_offer),
        define_list(read_key_usage),
        define_list(read_threshold),
        define_suffix(9, { define_hex("socket_identity", 8), define_integer("answering_gateway_count", 1) }),
        define_suffix(4, { define_integer("max_leased_count", 4) }),
        define_suffix(16, { define_fixed("plain_addresses", 16, "bytes") }),
        define_suffix(8, { define_hex("digest", 8) }),
        define_suffix(8, { define_integer("reserved", 8) }),
        define_suffix(1, { define_list(define_hex("filter_word", 8)) }),
        define_extensions({
            [1] = read_cluster_time, [2] = define_integer("takeover_count", 8), [4] = read_config_report,
            [8] = read_key_counts, [10] = read_zone, [11] = define_integer("watch_period_millis", 2),
            [13] = define_group("service table", { read_service_sequence, define_hex("service_digest", 8) }),
            [16] = read_egress_uses, [17] = define_integer("zone_changed_at_millis", 8),
            [20] = define_hex("udp_offer_mask", 2), [21] = define_integer("mapping_count", 4),
            [22] = define_integer("max_period_millis", 2), [23] = define_integer("reads_service_tags", 1),
        }),
        define_rest("padding", "bytes"),
    } },
    [20] = { "HeartbeatAck", {
        define_enum("verdict", { "accepted", "challenge", "raise counter", "fenced", "revoked" }),
        read_lease_nonce, define_integer("echoed_uptime_millis", 8), define_integer("known_counter", 8),
        define_integer("period_millis", 4), read_key_summary, define_address("observed address"),
        define_hex("unknown_service_mask", 2), read_list_version, read_gateway,
        define_suffix(2, { define_integer("is_order_unknown", 1), define_integer("is_original", 1) }),
        define_suffix(4, { define_integer("leased_count", 4) }),
        define_extensions({
            [14] = define_integer("may_have_confirmed_records", 1),
            [16] = define_integer("logs_flow_ends", 1),
            [15] = define_integer("host_failure_count", 2), [1] = read_cluster_time, [10] = read_zone,
            [11] = read_min_epoch, [17] = define_hex("gateway_flags", 1),
        }),
    } },
    [21] = { "Gossip", { define_rest("gossip", "bytes") } },
    [22] = { "Relay", { define_address("source"), read_relayed_datagram } },
    [23] = { "PeerStatus", {
        read_gateway, define_integer("leased_endpoint_count", 4), define_list(define_address("advertised address")),
        define_repetition(define_group("unserved service", { read_service_id, define_integer("is_ipv4", 1) })),
    } },
    [24] = { "DirectoryRequest", { read_token, define_address("requester"), read_first_id } },
    [25] = { "DirectoryPage", {
        read_token, read_first_id, define_integer("next_id", 4), define_integer("is_continued", 1),
        define_repetition(define_group("entry", {
            read_endpoint_id,
            define_list(define_group("hint", {
                read_claims, read_member, read_secret, read_incarnation, define_address("underlay"),
            })),
            define_list(read_incarnation),
        })),
    } },
    [26] = { "PeerSummary", { define_address("data address"), define_rest("summary", "string") } },
    [28] = { "Queued", { read_session_id, define_integer("wait_millis", 2) } },
    [31] = { "AddressChallenge", {
        read_session_id, read_address_counter, define_integer("record_counter", 2), read_cookie,
        define_suffix(1, { define_integer("needs_signature", 1) }),
    } },
    [32] = { "AddressProof", {
        read_session_id, read_endpoint_id, read_address_counter, read_cookie, define_hex("address_tag", 8),
        define_list(define_address("device address")), read_backup, define_suffix(112, { read_signature }),
    } },
    [130] = { "Evictions", {
        define_address("sender"), read_zone, read_cluster_time, define_hex("digest", 8),
        define_group("log end", read_log_position), define_group("received", read_log_position),
        define_integer("page_end", 8),
        define_repetition(define_group("eviction", {
            read_eviction_target, define_integer("ordered_at_millis", 8), read_min_epoch,
        })),
    } },
    [171] = { "FormerGateways", { define_repetition(define_address("former gateway")) } },
    [170] = { "Binding", { read_session_id, define_fixed("key_commitment", 16, "bytes"), read_network } },
    [190] = { "FailOpen", {} },
    [172] = { "PortProof", { define_hex("port_tag", 8) } },
    [173] = { "PortChange", { define_integer("expected_sequence", 4), read_backup } },
    [33] = { "NatRefresh", {} },
    [34] = { "NatKeepalive", {
        read_address_hash, define_integer("lapse_counter", 2), define_repetition(read_endpoint_id),
    } },
    [35] = { "PathFailure", { define_address("data address"), read_backup } },
    [27] = { "KeyReport", {
        define_address("data address"), define_hex("process_id", 8), define_integer("uptime_millis", 8),
        define_integer("sealing_key_id", 2),
        define_list(read_key), define_list(read_secret), define_integer("is_confirmed", 1),
        define_integer("is_settled", 1), define_integer("old_backup_count", 8), define_integer("reported_count", 4),
        define_integer("unreported_count", 4), define_list(read_endpoint_id), define_list(read_endpoint_id),
        define_integer("leased_endpoint_count", 4), define_integer("min_silence_millis", 8),
        define_suffix(8, { define_integer("coverage_start_millis", 8) }),
    } },
    [36] = { "SecretCheck", { read_token } },
    [37] = { "SecretMismatch", {
        read_token, define_integer("has_endpoints", 1), define_suffix(8, { define_hex("retirement_tag", 8) }),
    } },
    [38] = { "Enroll", {
        read_public_key, define_fixed("request_tag", 16, "bytes"), read_padding, read_claims, read_ip,
        define_integer("prefix_length", 1),
    } },
    [39] = { "Enrolled", { read_public_key, define_rest("sealed_enrollment", "bytes") } },
    [40] = { "TaggedDeny", {
        read_session_id, define_integer("peer_id", 4), define_hex("nonce_tag", 4), define_integer("is_closed", 1),
    } },
    [41] = { "SynReceipt", { read_session_id, define_integer("is_dropped", 1) } },
    [45] = { "Plain", { read_link_token, read_packet } },
    [46] = { "PlainSyn", { read_attempt, read_port, read_threshold, read_quota, read_packet } },
    [47] = { "PlainReject", { read_plain_reject_reason, read_attempt, read_packet } },
    [80] = { "CookieReject", { read_plain_reject_reason, read_attempt, read_syn_cookie, read_packet } },
    [81] = { "CookieSyn", { read_attempt, read_port, read_threshold, read_quota, read_syn_cookie, read_packet } },
    [100] = { "PlainDeadline", { define_integer("deadline_millis", 8) } },
    [48] = { "PlainQuery", {
        read_lookup_id, define_address("peer"), define_address("destination"), read_tcp_sequence,
        define_list(define_integer("tcp_acknowledgment", 4)),
    } },
    [49] = { "PlainAnswer", {
        read_lookup_id, define_enum("claim", { "denied", "held", "uncertain" }),
        define_suffix(1, { define_integer("is_dropped", 1) }),
    } },
    [50] = { "PlainReturn", { read_link_token, read_packet } },
    [51] = { "PlainError", {
        define_address("source"), define_address("peer"), read_tcp_sequence, define_list(define_integer("mtu", 4)),
    } },
    [52] = { "PlainGrant", { read_nonce, read_ip, read_port, read_port } },
    [53] = { "DirectoryDigest", {
        define_hex("process_id", 8), define_hex("digest", 8), define_integer("history_wait_millis", 4),
        define_rest("partial_hashes", "bytes"),
    } },
    [54] = { "EgressRule", { read_ip, define_integer("public_prefix_length", 1), define_hex("rule_fingerprint", 8) } },
    [55] = { "PlainRelay", { read_packet } },
    [56] = { "SilentBackends", { define_hex("process_id", 8), define_rest("silent_backends", "bytes") } },
    [57] = { "ListWatch", { define_hex("watch_token", 4), read_list_version } },
    [60] = { "PlanDigest", {
        define_address("sender"), define_hex("digest", 8), define_integer("uptime_millis", 8),
        define_integer("is_final", 1),
    } },
    [61] = { "PlanRequest", { read_token, define_address("requester"), define_integer("plan_offset", 4) } },
    [62] = { "PlanPage", {
        read_token, define_hex("digest", 8), define_integer("plan_offset", 4), define_rest("plan", "bytes"),
    } },
    [63] = { "PartiallyReachableEndpoints", { define_address("data address"), define_rest("endpoint_ids", "bytes") } },
    [64] = { "SilentSockets", { read_token, define_rest("sockets", "bytes") } },
    [70] = { "Redirect", { read_session_id, define_address("data address") } },
    [82] = { "PlanBackup", { define_hex("digest", 8), define_rest("plan_backup", "bytes") } },
    [83] = { "PlanBackupRequest", { define_address("data address") } },
    [94] = { "RoutedFlowsRequest", { define_address("data address"), read_ip } },
    [95] = { "RoutedFlows", { read_ip, define_list(read_ip), define_rest("flow_backups", "bytes") } },
    [105] = { "ConfigSummary", {
        define_address("sender"), read_config_version, define_integer("is_provisional", 1),
        define_integer("hears_all_holders", 1), define_suffix(1, { define_list(define_hex("awaited_id", 8)) }),
        define_suffix(28, {
            define_integer("is_discovering", 1), define_integer("stopped_at_millis", 8), define_integer("is_saved", 1),
            read_config_version, define_integer("knows_members", 1), define_list(define_address("missing address")),
            define_suffix(1, { define_integer("omits_receiver", 1) }),
        }),
    } },
    [106] = { "ConfigOffer", { define_address("data address"), read_config_version } },
    [107] = { "ConfigRequest", { read_token, define_address("gateway address"), read_page_index } },
    [108] = { "ConfigPage", {
        read_token, define_hex("copy_id", 8), read_page_index, define_integer("page_count", 2),
        define_rest("page", "bytes"),
    } },
    [109] = { "CurrentRoute", { read_session_id, define_rest("entry_ids", "bytes") } },
    [121] = { "ServiceDigests", { define_hex("process_id", 8), define_rest("service_digests", "bytes") } },
    [122] = { "History", {
        define_hex("process_id", 8), define_hex("digest", 8), define_integer("history_wait_millis", 4),
        define_hex("process_id_sum", 8),
        define_hex("lost_id_sum", 8),
    } },
    [135] = { "SuspectedEndpoints", {
        define_repetition(define_group("suspicion", {
            read_endpoint_id, read_incarnation, define_integer("due_uptime_millis", 8),
        })),
    } },
    [140] = { "ServiceRequest", { define_address("data address"), read_service_sequence } },
    [141] = { "ServicePage", {
        read_service_sequence, read_service_sequence,
        define_repetition(define_group("row", {
            read_service_id, define_list(read_offer),
            define_list(define_hex("max_draw", 4)), define_list(define_hex("max_draw", 4)),
        })),
    } },
    [180] = { "FlowRequest", { read_token, define_address("data address"), define_rest("flow_query", "bytes") } },
    [181] = { "FlowClose", { read_token, define_address("data address"), define_rest("flow_handles", "bytes") } },
    [182] = { "FlowPage", { read_token, define_rest("flow_page", "bytes") } },
    [183] = { "PeerTrace", { read_token, define_rest("trace_message", "bytes") } },
    [184] = { "FlowEnded", { define_integer("end_cause", 1), define_rest("ended_flow", "bytes") } },
    [150] = { "Part", {
        define_hex("part.frame_id", 8), define_integer("part.frame_type", 1), define_integer("part.offset", 4),
        define_integer("part.is_last", 1), define_rest("part.bytes", "bytes"),
    } },
    [151] = { "DatagramForward", { read_link_token, read_packet_info, read_packet } },
    [152] = { "DatagramDirect", {
        read_link_token, read_port, define_integer("reply_seconds", 4), read_packet_info, read_packet,
    } },
    [153] = { "DatagramRelay", { define_list(read_ip), read_packet_info, read_packet } },
    [154] = { "MappingRequest", { read_flow } },
    [155] = { "MappingAnswer", { read_flow, define_list(define_group("grant", {
        read_ip, read_port, read_port, read_generation, define_integer("cache_seconds", 2),
    })) } },
    [156] = { "MappingRevoked", { read_flow, read_generation } },
    [157] = { "DatagramQuery", { read_lookup_id, read_udp_tuple, read_service_id, define_list(read_flow_offer) } },
    [158] = { "DatagramAnswer", {
        read_lookup_id, read_udp_tuple,
        define_enum("record_state", { "absent", "provisional", "confirmed", "rejected", "over quota" }),
        read_reservation,
    } },
    [159] = { "DatagramOpen", { read_udp_tuple, read_reservation, define_integer("is_lookup_complete", 1) } },
    [160] = { "DatagramYield", { read_udp_tuple, read_reservation } },
    [161] = { "DatagramRecheck", { read_udp_tuple, read_flow_offer } },
    [162] = { "DatagramHeld", {
        read_link_token, read_return_count, read_service_id, read_packet_info, read_packet,
    } },
    [163] = { "DatagramIdentified", {
        read_link_token, read_return_count, read_service_id, read_idle_seconds, define_list(read_connection_id),
        define_integer("is_unclaimed", 1), read_packet_info, read_packet,
    } },
    [164] = { "ConnectionQuery", { read_lookup_id, read_udp_tuple, read_service_id, read_connection_id } },
    [202] = { "PartiallyReachableOffers", { define_address("data address"), define_rest("partial_offers", "bytes") } },
    [203] = { "ConnectionRecheck", {
        read_udp_tuple, read_service_id, read_connection_id, define_integer("age_micros", 8),
    } },
    [204] = { "ConnectionVerdict", { read_service_id, read_connection_id, define_integer("is_owner", 1) } },
}
local frame_names = {}
for frame_type, frame in pairs(frames) do
    frame_names[frame_type] = frame[1]
end

local read_version = define_integer("version", 1)
local read_flags = define_hex("flags", 1)
local read_lane = define_integer("lane", 1)
local read_header_token = define_hex("header_token", 4)
local read_frame_type = define_fixed("frame.type", 1, "uint8", base.DEC, frame_names)
local read_frame_length = define_integer("frame.length", 2)
local read_extension = define_rest("frame.extension", "bytes")
local read_trailer = define_group("trailer", { read_endpoint_id, read_incarnation, define_fixed("tag", 16, "bytes") })
local flag_fields = {}
for index, name in ipairs({
    "authenticated", "priority", "unbundled", "anycast", "not_ready",
}) do
    flag_fields[index] = define_field("flags." .. name, "bool", 8, nil, bit.lshift(1, index - 1))
end
table.insert(flag_fields, define_field("flags.horizon", "uint8", base.DEC, nil, 0xe0))

-- Returns the frame's name.
local function read_frame(cursor, tree)
    local subtree = tree:add(cursor.buffer(cursor.offset, 1), "")
    local frame_type = read_frame_type(cursor, subtree):uint()
    local length = read_frame_length(cursor, subtree):uint()
    local name = frame_names[frame_type] or ("type " .. frame_type)
    subtree:set_text(name):set_len(FRAME_HEADER_LENGTH + length)
    local body = {
        buffer = take_bytes(cursor, length), offset = 0, limit = length,
        info = cursor.info, is_relayed = cursor.is_relayed,
    }
    if frames[frame_type] then
        read_all(frames[frame_type][2], body, subtree)
    else
        subtree:add_proto_expert_info(experts.unknown, "Unknown frame type " .. frame_type)
    end
    read_extension(body, subtree)
    return name
end

-- Returns the names of the frames.
function read_datagram(buffer, info, tree, is_relayed)
    local cursor = { buffer = buffer, offset = 0, limit = buffer:len(), info = info, is_relayed = is_relayed }
    local version = read_version(cursor, tree):uint()
    if version ~= VERSION then
        tree:add_proto_expert_info(experts.unknown, "Unknown version " .. version)
        return {}
    end
    local flags, flags_item = read_flags(cursor, tree)
    for _, field in ipairs(flag_fields) do
        flags_item:add(field, flags)
    end
    read_all({ read_lane, read_lane_count, read_header_token }, cursor, tree)
    local trailer_length = bit.band(flags:uint(), FLAG_AUTHENTICATED) * TRAILER_LENGTH
    cursor.limit = math.max(buffer:len() - trailer_length, HEADER_LENGTH)
    local names = {}
    while count_remaining(cursor) > 0 do
        names[#names + 1] = read_frame(cursor, tree)
    end
    if trailer_length > 0 then
        cursor.limit = buffer:len()
        read_trailer(cursor, tree)
    end
    return names
end

local field_list = {}
for _, field in pairs(fields) do
    field_list[#field_list + 1] = field
end
protocol.fields = field_list

function protocol.dissector(buffer, info, tree)
    info.cols.info:clear()
    local subtree = tree:add(protocol, buffer())
    local is_valid, result = pcall(read_datagram, buffer(), info, subtree, false)
    if is_valid then
        info.cols.info:prepend(table.concat(result, ", ") .. " ")
    else
        subtree:add_proto_expert_info(experts.malformed, tostring(result))
    end
    info.cols.protocol:set("Pumice")
    return buffer:len()
end

local function register_ports()
    local udp_ports = DissectorTable.get("udp.port")
    udp_ports:remove_all(protocol)
    udp_ports:add(protocol.prefs.ports, protocol)
end

protocol.prefs_changed = register_ports
register_ports()
