#pragma once

#include "cluster/directory.h"
#include "events/outbox.h"
#include "events/receiver.h"

namespace harborline::events {

// What a new outbox does about the flags and decisions that the cluster has already.
enum class History : std::uint8_t { kSkipped, kSent };

// Sends the oldest events, and removes those that were confirmed. Returns the cause of a failure.
std::optional<std::string> deliver_some(Outbox& outbox, const Receiver& receiver);

// Follows a cluster for ever, and gives each event to the receiver at least once. Nothing that happens after
// `on_started` is history. Throws Error.
[[noreturn]] void relay(const cluster::Directory& directory, Outbox& outbox, History history,
                        const Receiver& receiver, const std::function<void()>& on_started);

}  // namespace harborline::events
