#include "roster/channels.h"

#include "base/error.h"

namespace harborline::roster {

Channels::Channels(std::span<const Member> members) {
  for (std::size_t index = 0; index < members.size(); ++index) {
    for (const std::string& topic : members[index].topics) topics_[topic].add(members, index, "a topic");
    for (const Endpoint& from : members[index].addresses)
      addresses_[{from.address, from.port}].add(members, index, "an address");
  }
}

void Channels::Speakers::add(std::span<const Member> members, std::size_t index, std::string_view channel) {
  const auto require_own = [&](std::size_t holder) {
    if (holder != index)
      throw Error("\"{}\" and \"{}\" share {}, so each needs station ids of its own", members[holder].name,
                  members[index].name, channel);
  };
  require_own(sole.value_or(index));
  for (const std::uint32_t id : members[index].station_ids)
    require_own(by_station_id.try_emplace(id, index).first->second);
  if (!members[index].station_ids.empty()) return;
  if (!by_station_id.empty()) require_own(by_station_id.begin()->second);
  sole = index;
}

std::optional<std::size_t> Channels::Speakers::find(std::uint32_t station_id) const {
  const auto found = by_station_id.find(station_id);
  return found == by_station_id.end() ? sole : found->second;
}

std::optional<std::size_t> Channels::by_topic(std::string_view topic, std::uint32_t station_id) const {
  // Exchanges end a topic with the sender's tile. The longest that is declared decides.
  for (std::size_t end = topic.size(); end != std::string_view::npos; end = topic.substr(0, end).rfind('/')) {
    // It may be declared with its final slash.
    for (const std::size_t length : {std::min(end + 1, topic.size()), end}) {
      const auto found = topics_.find(absl::string_view(topic.data(), length));
      if (found != topics_.end()) return found->second.find(station_id);
    }
  }
  return std::nullopt;
}

std::optional<std::size_t> Channels::by_address(const Endpoint& from, std::uint32_t station_id) const {
  for (const std::uint16_t port : {from.port, std::uint16_t{0}}) {
    const auto found = addresses_.find({from.address, port});
    if (found == addresses_.end()) continue;
    if (const auto member = found->second.find(station_id)) return member;
  }
  return std::nullopt;
}

}  // namespace harborline::roster
