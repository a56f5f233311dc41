#include "broadcast/outlet.h"
#include "broadcast/sole_publisher.h"

namespace harborline::broadcast {
namespace {

std::string duty_of(const Output& output) {
  std::vector<std::string> segments = output.segments;
  std::ranges::sort(segments);
  return fmt::format("{} {} {}", raw(output.form), output.topic->text(), fmt::join(segments, "\n"));
}

std::vector<std::string> topics_of(const TopicPattern& pattern, const roster::Road& road) {
  const Plane plane(road.post);
  Segment segment{road.name};
  for (const LatLon place : road.line) segment.line.push_back(plane.to_plane(place));
  return pattern.topics_of(segment, plane);
}

class BrokerOutlet final : public Outlet {
 public:
  BrokerOutlet(const Output& output, std::span<const roster::Road> roads)
      : form_(output.form), publisher_(output.broker, duty_of(output)) {
    for (const roster::Road& road : roads) roads_.push_back({topics_of(*output.topic, road)});
  }

  void tick(Instant now) override {
    const auto is_served = [&](const Road& road) { return road.served > now - Watch::kLack; };
    publisher_.tick(now, served_ < now - kDeadline ? 0 : std::ranges::count_if(roads_, is_served));
  }

  bool take(std::size_t road, const Bulletin& bulletin, Instant asked) override {
    roads_[road].served = asked;
    served_ = std::max(served_, asked);
    if (!publisher_.may_publish(asked)) return false;
    for (const Bytes& message : messages_of(bulletin, form_)) {
      for (const std::string& topic : roads_[road].topics) publisher_.publish(topic, message, asked);
    }
    return true;
  }

 private:
  struct Road {
    std::vector<std::string> topics;
    Instant served = Instant::min();
  };

  Form form_;
  std::vector<Road> roads_;
  Instant served_ = Instant::min();
  SolePublisher publisher_;
};

}  // namespace

std::unique_ptr<Outlet> broker_outlet(const Output& output, std::span<const roster::Road> roads) {
  return std::make_unique<BrokerOutlet>(output, roads);
}

}  // namespace harborline::broadcast
