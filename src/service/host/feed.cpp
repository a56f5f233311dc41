#include "host/feed.h"

#include <algorithm>

#include "base/contains.h"
#include "model/unbound.h"

namespace harborline::host {
namespace {

SceneRecord as_wanted(const SceneRecord& record, const Subscribe& wanted) {
  const Scene& scene = record.scene;
  return {{scene.segment, scene.frame, scene.time, scene.degraded, scene.truncated,
           wanted.objects ? scene.objects : std::vector<SceneObject>{},
           wanted.ground ? scene.ground : std::nullopt},
          record.stale,
          record.vehicles,
          record.serial};
}

}  // namespace

void Feed::reply(const Asker& asker, ReplyBody body) {
  Bytes bytes = serialize_reply({asker.request, context_.lane.count, std::move(body)});
  if (context_.is_here(asker.node, asker.lane))
    return context_.driver.send_reply(asker.session, bytes, Delivery::kOrdered);
  context_.send(asker.node, asker.lane, reply_message(asker.session, bytes), Delivery::kOrdered);
}

bool Feed::Subscription::covers(RegionId region) const {
  return wanted.regions.empty() || std::binary_search(wanted.regions.begin(), wanted.regions.end(), region);
}

bool Feed::Subscription::covers(RegionId region, std::optional<MakeId> make) const {
  return wanted.reports && covers(region) &&
         (make ? wanted.makes.empty() || contains(wanted.makes, *make) : wanted.unbound_reports);
}

void Feed::subscribe(SessionId session, std::uint64_t request, Subscribe wanted) {
  std::sort(wanted.regions.begin(), wanted.regions.end());
  Subscription& subscription = subscriptions_[session] = {request, std::move(wanted)};
  for (const auto& [source, reports] : tapped_)
    subscription.reports += subscription.covers(source.first, source.second) ? reports : 0;
}

void Feed::progress(SessionId session, Duration uptime, Now now) {
  const auto found = subscriptions_.find(session);
  if (found == subscriptions_.end() || !found->second.wanted.reports) return;
  send(session, found->second,
       FeedProgress{context_.lane.address(), now.mono - uptime, uptime, found->second.reports, now.wall},
       Delivery::kOrdered);
}

bool Feed::wants_scenes(RegionId region) const {
  return std::any_of(subscriptions_.begin(), subscriptions_.end(), [region](const auto& item) {
    return item.second.wanted.scenes && item.second.covers(region);
  });
}

bool Feed::wants_ground(RegionId region) const {
  return std::any_of(subscriptions_.begin(), subscriptions_.end(), [region](const auto& item) {
    return item.second.wanted.ground && item.second.covers(region);
  });
}

void Feed::publish(RegionId region, const Record& record) {
  const auto* scene = std::get_if<SceneRecord>(&record);
  for (const auto& [session, subscription] : subscriptions_) {
    if (!subscription.covers(region)) continue;
    if (scene != nullptr && !subscription.wanted.scenes) continue;
    send(session, subscription, scene != nullptr ? as_wanted(*scene, subscription.wanted) : record,
         scene != nullptr ? Delivery::kFleeting : Delivery::kOrdered);
  }
}

void Feed::publish_stored(RegionId region, const region::Archive& archive, std::optional<SessionId> only) {
  for (const auto& entry : subscriptions_) {
    if (only.value_or(entry.first) != entry.first || !entry.second.covers(region)) continue;
    const auto send_recent = [&](const auto& stored) {
      for (const auto& one : stored) {
        if (one.time >= entry.second.wanted.stored_since)
          send(entry.first, entry.second, Record{one}, Delivery::kOrdered);
      }
    };
    send_recent(archive.flags());
    if (!entry.second.wanted.no_stored_events) send_recent(archive.events());
  }
}

void Feed::tap(RegionId region, const Identity& sender, const Report& report, WallTime arrived) {
  const auto make = is_unbound(sender.vehicle) ? std::nullopt : std::optional(sender.make);
  ++tapped_[{region, make}];
  for (auto& [session, subscription] : subscriptions_) {
    if (!subscription.covers(region, make)) continue;
    send(session, subscription,
         ArrivedReport{context_.lane.address(), ++subscription.reports, arrived, sender, report},
         Delivery::kFleeting);
  }
}

void Feed::send(SessionId session, const Subscription& subscription, ReplyBody body, Delivery delivery) {
  context_.driver.send_reply(
      session, serialize_reply({subscription.request, context_.lane.count, std::move(body)}), delivery);
}

}  // namespace harborline::host
