#include "broadcast/listeners.h"
#include "broadcast/outlet.h"
#include "broadcast/sole_publisher.h"

namespace harborline::broadcast {
namespace {

std::string duty_of(const Output& output, std::span<const roster::Member> members) {
  std::vector<std::string> names = output.segments;
  if (output.topic->has_vehicle())
    std::ranges::transform(members, std::back_inserter(names), &roster::Member::name);
  std::ranges::sort(names);
  return fmt::format("{} {} {}", raw(output.form), output.topic->text(), fmt::join(names, "\n"));
}

std::vector<std::string> topics_of(const TopicPattern& pattern, const roster::Road& road) {
  const Plane plane(road.post);
  Segment segment{road.name};
  for (const LatLon place : road.line) segment.line.push_back(plane.to_plane(place));
  return pattern.topics_of(segment, plane);
}

class BrokerOutlet final : public Outlet {
 public:
  BrokerOutlet(const Output& output, std::span<const roster::Road> roads,
               std::span<const roster::Member> members, const Riders& riders)
      : form_(output.form),
        members_(members),
        riders_(output.topic->has_vehicle() ? &riders : nullptr),
        publisher_(output.broker, duty_of(output, members), output.topic->text()) {
    for (const roster::Road& road : roads) roads_.push_back({topics_of(*output.topic, road)});
    std::ranges::transform(members, std::back_inserter(ids_), &roster::Member::id);
  }

  std::optional<std::string> trouble() const override { return publisher_.trouble(); }

  void tick(Instant now) override {
    const auto is_served = [&](const Road& road) { return road.served > now - Watch::kLack; };
    if (riders_ != nullptr && now >= next_roll_call_) {
      next_roll_call_ = now + Listeners::kPeriod;
      on_segment_ = riders_->by_segment(now);
      std::vector<VehicleId> riding;
      for (const Road& road : roads_) {
        if (!is_served(road)) continue;
        for (const std::size_t member : on_segment_[road.segment]) riding.push_back(ids_[member]);
      }
      riding_ = riding.size();
      publisher_.claim(std::move(riding), now);
    }
    publisher_.tick(now, served_ < now - kDeadline ? 0 : std::ranges::count_if(roads_, is_served) + riding_);
  }

  bool take(std::size_t road, const Bulletin& bulletin, Instant asked) override {
    roads_[road].served = asked;
    roads_[road].segment = bulletin.scene.segment;
    served_ = std::max(served_, asked);
    if (!publisher_.may_publish(asked)) return false;
    const std::vector<std::string> topics = topics_now(roads_[road], asked);
    if (topics.empty()) return false;
    for (const Bytes& message : messages_of(bulletin, form_)) {
      for (const std::string& topic : topics) publisher_.publish(topic, message, asked);
    }
    return true;
  }

 private:
  struct Road {
    std::vector<std::string> topics;
    Instant served = Instant::min();
    SegmentId segment{};
  };

  std::vector<std::string> topics_now(const Road& road, Instant asked) {
    if (riders_ == nullptr) return road.topics;
    std::vector<std::string> topics;
    for (const std::size_t member : on_segment_[road.segment]) {
      if (!publisher_.may_publish(ids_[member], asked)) continue;
      for (const std::string& topic : road.topics)
        topics.push_back(TopicPattern::for_vehicle(topic, members_[member].name));
    }
    return topics;
  }

  Form form_;
  std::span<const roster::Member> members_;
  std::vector<VehicleId> ids_;  // Theirs.
  const Riders* riders_;        // Only if each vehicle has a topic.
  std::map<SegmentId, std::vector<std::size_t>> on_segment_;
  std::size_t riding_ = 0;  // On roads that are served.
  Instant next_roll_call_;
  std::vector<Road> roads_;
  Instant served_ = Instant::min();
  SolePublisher publisher_;
};

}  // namespace

std::unique_ptr<Outlet> broker_outlet(const Output& output, std::span<const roster::Road> roads,
                                      std::span<const roster::Member> members, const Riders& riders) {
  return std::make_unique<BrokerOutlet>(output, roads, members, riders);
}

}  // namespace harborline::broadcast
