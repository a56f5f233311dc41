#include "evaluate/explain.h"

#include <deque>

#include "base/error.h"
#include "check/claims.h"

namespace harborline::evaluate {
namespace {

constexpr std::size_t kStepsShown = 50;
constexpr float kNearM = 3;
constexpr float kFollowedFromM = 5;

struct Step {
  TruthFrame truth;
  std::vector<RecordedReport> reports;
};

const TrueObject* nearest(const TruthFrame& truth, Vec2 place) {
  if (!truth.objects) return nullptr;
  const auto apart_m = [&](const TrueObject& object) { return norm(object.position - place); };
  const auto found = std::ranges::min_element(*truth.objects, {}, apart_m);
  return found != truth.objects->end() && apart_m(*found) <= kFollowedFromM ? &*found : nullptr;
}

std::string line_for(const Step& step, const Plane& plane, const std::string& vehicle, Vec2 place,
                     std::optional<std::uint32_t> followed) {
  std::string real = "nothing real";
  for (const TrueObject& object : step.truth.objects.value_or(std::vector<TrueObject>{})) {
    if (object.id != followed) continue;
    place = object.position;
    real = fmt::format("{} {:.1f} m long at {:.1f} m/s, clear to {}", name_of(object.kind),
                       object.size.length, norm(object.velocity), object.seen_clearly_by);
  }
  std::string own = "sends nothing";
  int others = 0;
  for (const RecordedReport& recorded : step.reports) {
    const check::Claims claims(recorded, plane);
    const auto listed =
        std::ranges::min_element(claims.objects, {}, [&](Vec2 at) { return norm(at - place); });
    const bool lists = listed != claims.objects.end() && norm(*listed - place) <= kNearM;
    if (recorded.vehicle != vehicle) {
      others += lists ? 1 : 0;
      continue;
    }
    own = fmt::format("is {:.0f} m away, with range {:.0f} and field {:.0f}, and lists ",
                      norm(claims.position - place), claims.range_m, recorded.report.fov_deg);
    if (!lists) {
      own += "nothing";
      continue;
    }
    const Detection& object = recorded.report.objects[listed - claims.objects.begin()];
    own += fmt::format("a {} {:.1f} m long, {:.1f} m off, confidence {:.2f}", name_of(object.kind),
                       object.size.length, norm(*listed - place), object.confidence);
  }
  return fmt::format("{}; {} others list it; {} {}\n", real, others, vehicle, own);
}

}  // namespace

std::string explain(Order order, const std::string& vehicle, LatLon place, double at_s) {
  if (order.source == Source::kValidation) throw Error("no case of the validation set may be studied");
  order.true_objects = true;
  const std::unique_ptr<Recording> recording = make_recording(order);
  std::deque<Step> steps;
  const long last = std::lround(at_s * 10);
  for (long step = 0; step <= last; ++step) {
    if (steps.size() == kStepsShown) steps.pop_front();
    Step& next = steps.emplace_back();
    if (!recording->advance(next.truth, next.reports)) throw Error("the recording ends before {} s", at_s);
  }
  const Plane& plane = recording->city().plane();
  const Vec2 spot = plane.to_plane(place);
  const TrueObject* real = nearest(steps.back().truth, spot);
  std::string text = recording->describe() + "\n";
  long step = last - std::ssize(steps);
  for (const Step& shown : steps) {
    text += fmt::format("{:.1f} s: ", static_cast<double>(++step) / 10) +
            line_for(shown, plane, vehicle, spot, real != nullptr ? std::optional(real->id) : std::nullopt);
  }
  return text + recording->explain(vehicle_id(vehicle), spot) + "\n";
}

}  // namespace harborline::evaluate
