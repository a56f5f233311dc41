#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "host/context.h"
#include "host/operator_messages.h"
#include "region/archive.h"

namespace harborline::host {

using ReplyBody = decltype(OperatorReply::body);

// What a lane says to operators: replies, and the records that they subscribe to.
class Feed {
 public:
  explicit Feed(Context& context) : context_(context) {}

  void reply(const Asker& asker, ReplyBody body);

  // Replaces the session's last subscription.
  void subscribe(SessionId session, std::uint64_t request, Subscribe wanted);
  // Tells a session that records reports how many it should have had.
  void progress(SessionId session, Duration uptime, Now now);
  void unsubscribe(SessionId session) { subscriptions_.erase(session); }
  bool wants_scenes(RegionId region) const;
  bool wants_ground(RegionId region) const;
  // To all who subscribe to the region.
  void publish(RegionId region, const Record& record);
  // To each of those, or to one of them, what it has asked for of the region's stored flags and events.
  void publish_stored(RegionId region, const region::Archive& archive, std::optional<SessionId> only);
  // To all who record such reports. A recorder that falls behind loses reports, and holds nothing up.
  void tap(RegionId region, const Identity& sender, const Report& report, WallTime arrived);

 private:
  struct Subscription {
    std::uint64_t request = 0;
    Subscribe wanted;
    std::uint64_t reports = 0;

    bool covers(RegionId region) const;
    bool covers(RegionId region, std::optional<MakeId> make) const;
  };

  void send(SessionId session, const Subscription& subscription, ReplyBody body, Delivery delivery);

  Context& context_;
  std::map<SessionId, Subscription> subscriptions_;
  // Counted even while nobody records, since a recorder may only have lost its link. Unbound senders have no
  // make.
  absl::flat_hash_map<std::pair<RegionId, std::optional<MakeId>>, std::uint64_t> tapped_;
};

}  // namespace harborline::host
