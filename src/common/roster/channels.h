// Whose a message is, by the topic or address that it came on.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "roster/gateway_key.h"

namespace harborline::roster {

// Each look-up gives a member's index, or nothing if the sender is not bound by its channel.
class Channels {
 public:
  // Throws Error if one message could be two members'.
  explicit Channels(std::span<const Member> members);

  std::optional<std::size_t> by_topic(std::string_view topic, std::uint32_t station_id) const;
  std::optional<std::size_t> by_address(const Endpoint& from, std::uint32_t station_id) const;

 private:
  struct Speakers {
    std::optional<std::size_t> sole;
    absl::flat_hash_map<std::uint32_t, std::size_t> by_station_id;

    void add(std::span<const Member> members, std::size_t index, std::string_view channel);
    std::optional<std::size_t> find(std::uint32_t station_id) const;
  };

  absl::flat_hash_map<std::string, Speakers> topics_;
  absl::flat_hash_map<std::pair<decltype(Endpoint::address), std::uint16_t>, Speakers> addresses_;
};

}  // namespace harborline::roster
