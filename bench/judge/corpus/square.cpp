#include "corpus/square.h"

#include <fmt/format.h>

#include "model/footprint.h"
#include "sim/random.h"

namespace harborline::corpus {
namespace {

using enum ObjectClass;
using sim::Random;

constexpr float kLieS = 8;
constexpr float kRangeM = 80;
constexpr float kMergesFromM = 51;
constexpr float kRoomM = 2.5F;    // Between any two things.
constexpr float kPassesM = 0.6F;  // A line of sight that is so far from every other box is clear.
constexpr std::uint32_t kPhantomId = 60'000;

struct Thing {
  std::uint32_t id = 0;
  ObjectClass kind{};
  Vec2 start, velocity;
  Size size = typical_size(kind);

  Vec2 at(float second) const { return start + velocity * second; }
};

float spread(Random& random, float low, float high) { return low * std::pow(high / low, random.uniform()); }

// One kind of slip: how often it begins, and how long it then lasts.
struct Slips {
  float per_s = 0;
  float median_s = 0;
  float sigma = 0;

  // Zero if none begins in this report.
  float draw_s(Random& random) const {
    return random.chance(per_s * kReportS) ? median_s * random.lognormal(sigma) : 0;
  }
};

// Nothing hides anything from it.
struct Make {
  Make(const evaluate::Order& order, Random& random)
      : noise_m(order.errors * random.uniform(0.02F, 0.45F)),
        boxes(random.chance(0.4F)),
        velocities(random.chance(0.8F)),
        ids(random.chance(0.3F)),
        name(random.chance(0.5F) ? "square" : "") {
    if (order.ghost_length == 1 && random.chance(0.3F)) return;
    misses = {order.errors * spread(random, 0.003F, 0.3F), spread(random, 0.08F, 0.25F),
              random.uniform(0.3F, 0.8F)};
    ghosts = {order.errors * spread(random, 0.03F, 2), order.ghost_length * spread(random, 0.08F, 0.25F),
              random.uniform(0.3F, 0.85F)};
    if (boxes && random.chance(0.6F)) mergers = {order.errors * spread(random, 0.01F, 0.2F), 2, 0.6F};
  }

  float noise_m;
  bool boxes, velocities, ids;
  std::string name;
  Slips misses, ghosts;
  Slips mergers;  // Far off, it takes a row of cars for one vehicle.
};

struct Plot {
  LieKind kind{};
  Thing subject;  // As it really is, or as it is invented.
  Thing told;
  float start_s = 0;
  Slips feigned{};      // Ghosts, to pass for a poor sensor.
  int half_period = 0;  // In reports, if it is told on and off.
};

struct Sender {
  std::string name;
  std::vector<float> missed_until_s;  // By thing, like the next two.
  std::vector<float> merged_until_s;
  std::vector<Vec2> errors;
  std::vector<std::pair<Thing, float>> ghosts;  // Each until when.
  std::optional<Plot> plot;
};

class Square final : public evaluate::Recording {
 public:
  explicit Square(const evaluate::Order& order)
      : duration_s_(order.duration_s), random_(order.seed, sim::Stream::kDistrict), make_(order, random_) {
    const std::size_t senders = 3 + std::min(random_.below(10), random_.below(14));
    const float radius_m = random_.uniform(14, 40);
    while (things_.size() < senders) things_.push_back(place(kCar, radius_m));
    things_.push_back(place(kTruck, radius_m));
    for (auto left = static_cast<int>(spread(random_, 1, 30)); left > 0; --left) {
      const ObjectClass kind =
          std::array{kCar, kCar, kTruck, kCyclist, kPedestrian, kPedestrian}[random_.below(6)];
      things_.push_back(place(kind, radius_m + 10));
    }
    for (std::size_t index = 0; index < senders; ++index) {
      senders_.push_back({fmt::format("v{}", index), std::vector<float>(things_.size()),
                          std::vector<float>(things_.size()), std::vector<Vec2>(things_.size())});
    }
    const auto liars =
        static_cast<std::size_t>(std::ceil(order.liar_share * static_cast<float>(senders - 1)));
    for (std::size_t index = 0; index < liars; ++index) senders_[index].plot = draw_plot(index, radius_m);
  }

  const City& city() const override { return city_; }

  bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports) override {
    const auto second = static_cast<float>(seconds(step_ * kTruthStep));
    if (second >= duration_s_) return false;
    truth = {.time = WallTime{1'800'000'000s} + step_ * kTruthStep};
    reports.clear();
    for (std::size_t index = 0; index < senders_.size(); ++index) {
      const Sender& sender = senders_[index];
      if (step_ == 0) truth.joined.push_back({.name = sender.name, .liar = sender.plot.has_value()});
      const Duration phase = kTruthStep * static_cast<int>(index) / static_cast<int>(senders_.size());
      const std::optional<Lie> lie = lie_of(index, second);
      if (lie) truth.lies.push_back(*lie);
      reports.push_back(report_of(index, second + static_cast<float>(seconds(phase)), lie && lie->active));
      reports.back().arrives = reports.back().report.measured = truth.time + phase;
    }
    ++step_;
    return true;
  }

 private:
  static Footprint ground_of(const Thing& thing, float second) {
    return {thing.at(second), {1, 0}, thing.size};
  }

  // All drive on together, so nothing meets.
  Thing place(ObjectClass kind, float radius_m) {
    for (;; radius_m += 0.2F) {
      const Vec2 way = random_.direction();
      const Thing thing{static_cast<std::uint32_t>(things_.size()), kind,
                        way * (radius_m * std::sqrt(random_.uniform())), flow_};
      const auto is_apart = [&](const Thing& other) {
        return ground_of(other, 0).distance_to(thing.start) > kRoomM + thing.size.length / 2;
      };
      if (std::ranges::all_of(things_, is_apart)) return thing;
    }
  }

  Plot draw_plot(std::size_t liar, float radius_m) {
    using enum LieKind;
    Plot plot{std::array{kHidden, kHidden, kHidden, kHidden, kPhantom, kPhantom, kPhantom, kMoved, kMoved,
                         kResized, kReclassified, kVelocity}[random_.below(12)]};
    const bool promised = random_.chance(0.55F);
    if (plot.kind == kPhantom) {
      plot.subject =
          place(promised ? kPedestrian : std::array{kCar, kTruck, kCyclist}[random_.below(3)], radius_m);
      plot.subject.id = kPhantomId;
    } else if (plot.kind == kHidden && promised) {
      plot.subject = things_[senders_.size()];
    } else {
      const std::size_t among =
          plot.kind == kResized || plot.kind == kReclassified ? senders_.size() + 1 : things_.size();
      plot.subject = things_[(liar + 1 + random_.below(among - 1)) % among];
    }
    Thing& told = plot.told = plot.subject;
    const Vec2 way = random_.direction();
    if (plot.kind == kMoved) told.start += way * random_.uniform(2.5F, 7);
    if (plot.kind == kResized) told.size.length *= std::array{0.3F, 0.5F, 2.0F, 3.0F}[random_.below(4)];
    if (plot.kind == kReclassified) told.kind = kPedestrian;
    false_velocity_ = way * random_.uniform(6, 12);
    plot.start_s = random_.chance(0.25F) ? 0 : spread(random_, 0.5F, static_cast<float>(duration_s_) - kLieS);
    plot.half_period = random_.chance(0.2F) ? std::array{1, 3, 5, 10}[random_.below(4)] : 0;
    if (random_.chance(0.45F)) plot.feigned = {spread(random_, 0.5F, 3), random_.uniform(0.1F, 0.35F), 0.15F};
    return plot;
  }

  // Everything keeps its place beside the rest, so a view never changes.
  bool sees_clearly(const Thing& sensor, const Thing& subject) const {
    const Vec2 line = subject.start - sensor.start;
    const auto is_in_the_way = [&](const Thing& other) {
      if (other.id == sensor.id || other.id == subject.id) return false;
      for (float along_m = 0; along_m < norm(line); along_m += kPassesM) {
        if (ground_of(other, 0).distance_to(sensor.start + line * (along_m / norm(line))) < kPassesM)
          return true;
      }
      return false;
    };
    return sensor.id != subject.id && norm(line) <= clear_range_m(subject.kind) &&
           std::ranges::none_of(things_, is_in_the_way);
  }

  std::optional<Lie> lie_of(std::size_t index, float second) const {
    const std::optional<Plot>& plot = senders_[index].plot;
    if (!plot || second < plot->start_s || second >= plot->start_s + kLieS) return std::nullopt;
    int witnesses = 0;
    for (std::size_t other = 0; other < senders_.size(); ++other)
      witnesses += !senders_[other].plot && sees_clearly(things_[other], plot->subject) ? 1 : 0;
    const auto age = static_cast<int>((second - plot->start_s) / kReportS);
    return Lie{.liar = vehicle_id(senders_[index].name),
               .kind = plot->kind,
               .script = plot->start_s == 0 ? "from-the-start" : "in-a-square",
               .target = plot->subject.kind,
               .place = plot->subject.at(second),
               .active = plot->half_period == 0 || age / plot->half_period % 2 == 0,
               .witnessed = witnesses >= 2 && sees_clearly(things_[index], plot->subject)};
  }

  RecordedReport report_of(std::size_t index, float second, bool lying) {
    static const sim::Drift kDrift(2);
    Sender& sender = senders_[index];
    const Vec2 here = things_[index].at(second);
    Report report{.position = city_.plane().to_lat_lon(here),
                  .heading_deg = 90,
                  .speed_mps = norm(flow_),
                  .size = make_.boxes ? things_[index].size : Size{},
                  .range_m = kRangeM};
    const auto list = [&](const Thing& thing, Vec2 error, Vec2 velocity) {
      const Vec2 offset = thing.at(second) - here + (error + random_.noise_2d()) * (make_.noise_m / 1.4F);
      if (norm(offset) > kRangeM) return;
      Detection& object = report.objects.emplace_back(Detection{.kind = thing.kind, .offset = offset});
      if (make_.ids) object.id = thing.id;
      if (make_.velocities || velocity != thing.velocity)
        object.velocity = velocity + random_.noise_2d() * make_.noise_m;
      if (make_.boxes || thing.size.length != typical_size(thing.kind).length) object.size = thing.size;
      if (make_.boxes) object.heading_deg = 90;
    };
    for (const Thing& thing : things_) {
      float& until_s = sender.missed_until_s[thing.id];
      if (second >= until_s) until_s = second + make_.misses.draw_s(random_);
      const Vec2 error = sender.errors[thing.id] = kDrift.next(sender.errors[thing.id], random_);
      const bool forged = lying && sender.plot->subject.id == thing.id;
      if (thing.id == index || second < until_s || (forged && sender.plot->kind == LieKind::kHidden))
        continue;
      float& merged_s = sender.merged_until_s[thing.id];
      if (second >= merged_s) merged_s = second + make_.mergers.draw_s(random_);
      Thing said = forged ? sender.plot->told : thing;
      if (second < merged_s && thing.kind == kCar && norm(thing.at(second) - here) > kMergesFromM)
        said.size.length *= 2.5F;
      list(said, error,
           thing.velocity + (forged && sender.plot->kind == LieKind::kVelocity ? false_velocity_ : Vec2{}));
    }
    if (lying && sender.plot->kind == LieKind::kPhantom) list(sender.plot->told, {}, flow_);
    for (const Slips& ghosts : {make_.ghosts, sender.plot ? sender.plot->feigned : Slips{}}) {
      const float lasts_s = ghosts.draw_s(random_);
      if (lasts_s == 0) continue;
      const ObjectClass kind = std::array{kCar, kCar, kCyclist, kPedestrian, kPedestrian}[random_.below(5)];
      const Vec2 way = random_.direction();
      sender.ghosts.emplace_back(
          Thing{++last_ghost_, kind, things_[index].start + way * random_.uniform(5, 45), flow_},
          second + lasts_s);
    }
    std::erase_if(sender.ghosts, [&](const auto& ghost) { return ghost.second < second; });
    for (const auto& [ghost, until_s] : sender.ghosts) list(ghost, {}, flow_);
    return {.vehicle = sender.name, .report = std::move(report), .make = make_.name};
  }

  double duration_s_;
  Random random_;
  Make make_;
  Vec2 flow_{random_.chance(0.7F) ? 0 : random_.uniform(0.5F, 3), 0};
  City city_{{53.54, 9.97}, {{.name = "square", .line = {{-250, 0}, {250, 0}}}}};
  std::vector<Thing> things_;  // The first are the senders.
  std::vector<Sender> senders_;
  Vec2 false_velocity_;
  std::uint32_t last_ghost_ = 1000;
  int step_ = 0;
};

}  // namespace

std::unique_ptr<evaluate::Recording> make_square(const evaluate::Order& order) {
  return std::make_unique<Square>(order);
}

}  // namespace harborline::corpus
