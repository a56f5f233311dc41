#include "console/hole_finder.h"

#include "base/contains.h"
#include "region/frame_number.h"
#include "replica/timing.h"

namespace harborline::console {
namespace {

constexpr const char* kUnheard = "no node within reach served it";

}  // namespace

void HoleFinder::on_progress(NodeId node, const host::FeedProgress& progress) {
  feeds_[node].losses.on_progress(node, progress, {});
  feeds_[node].counted_lanes.insert(progress.lane);
}

void HoleFinder::on_report(NodeId node, const host::ArrivedReport& report) {
  feeds_[node].losses.on_report(node, report);
}

void HoleFinder::on_scene(RegionId region, const SceneRecord& record) {
  const LastScene now{raw(record.scene.frame) >> region::kCounterBits, record.serial, record.scene.time};
  const auto [entry, is_first] = last_scenes_.try_emplace(record.scene.segment, now);
  LastScene& last = entry->second;
  // Two leaders' scenes come over two links.
  if (is_first || (now.epoch < last.epoch && now.time <= last.time)) return;
  if (now.serial != (now.epoch == last.epoch ? last.serial : 0) + 1) {
    findings_.holes.push_back({region,
                               {std::min(last.time, now.time), std::max(last.time, now.time)},
                               "some scenes were lost on the way here"});
  }
  last = now;
}

void HoleFinder::begin_survey(WallTime now) {
  ++survey_;
  asked_ = now;
  for (auto& [node, feed] : feeds_) feed.counted_lanes.clear();
}

// False if it proves nothing, as when the node has ended the subscription.
bool HoleFinder::take_answer(const host::StatusReply& answer, Feed& feed) const {
  if (feed.counted_lanes.size() < answer.starts.size()) return false;
  const std::set<Instant> run(answer.starts.begin(), answer.starts.end());
  if (run != feed.run || feed.losses.count() != feed.lost) feed.whole_since = survey_;
  feed.run = run;
  feed.lost = feed.losses.count();
  feed.leads.clear();
  for (const replica::ReplicaStatus& copy : answer.replicas) {
    if (copy.role == replica::Role::kLeader) feed.leads.insert(copy.route.region);
  }
  return true;
}

void HoleFinder::hear(RegionId region, const Hearing& hearing, WallTime now) {
  const auto [entry, is_first] = hearings_.try_emplace(region, hearing);
  if (is_first) {
    if (asked_before_) findings_.holes.push_back({region, {*asked_before_, now}, kUnheard});
    return;
  }
  const Hearing last = std::exchange(entry->second, hearing);
  const bool is_whole = feeds_[hearing.leader].whole_since <= last.survey;
  if (hearing.epoch != last.epoch) {
    // The old leader may be cut off, and go on for a while beside the new one.
    findings_.holes.push_back({region, {last.asked, now + replica::kAloneFor}, "its leader changed"});
    if (is_whole && raw(hearing.epoch) == raw(last.epoch) + 1)
      handovers_.push_back({findings_.holes.back(), last});
  } else if (!is_whole) {
    findings_.holes.push_back({region, {last.asked, now}, "some reports were lost on the way here"});
  } else if (last.asked != asked_before_) {
    findings_.withdrawn.push_back({region, {last.asked, now}, kUnheard});
  }
}

void HoleFinder::settle_handovers() {
  std::erase_if(handovers_, [this](const Handover& handover) {
    const auto& [region, span, cause] = handover.hole;
    const Feed& feed = feeds_[handover.from.leader];
    if (feed.whole_since > handover.from.survey) return true;
    if (feed.leads.contains(region)) return false;
    findings_.withdrawn.push_back(handover.hole);
    findings_.withdrawn.push_back({region, {span.from, span.to - replica::kAloneFor}, kUnheard});
    return true;
  });
}

bool HoleFinder::end_survey(const std::map<NodeId, host::StatusReply>& answers, std::size_t region_count,
                            WallTime now) {
  std::map<RegionId, Hearing> heard;
  for (const auto& [node, answer] : answers) {
    if (!take_answer(answer, feeds_[node])) continue;
    for (const replica::ReplicaStatus& copy : answer.replicas) {
      const Route& route = copy.route;
      if (contains(answer.serving, route.region) && heard[route.region].epoch <= route.epoch)
        heard[route.region] = {node, route.epoch, asked_, survey_};
    }
  }
  for (std::size_t index = 0; index < region_count; ++index) {
    const auto region = static_cast<RegionId>(index);
    if (heard.contains(region)) {
      hear(region, heard[region], now);
    } else if (asked_before_) {
      findings_.holes.push_back({region, {*asked_before_, asked_}, kUnheard});
    }
  }
  settle_handovers();
  asked_before_ = asked_;
  return heard.size() >= region_count;
}

}  // namespace harborline::console
