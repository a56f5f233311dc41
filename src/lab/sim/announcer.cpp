#include "sim/announcer.h"

namespace harborline::sim {
namespace {

constexpr Duration kLongestSilence = 1s;
constexpr float kPhoneHasHeadingFromMps = 0.5F;

bool has_a_phone(const Body& body) { return SensorFamily::is_small(body.kind); }

}  // namespace

bool Announcer::is_one(const Body& body, const AnnouncersSpec& spec, std::uint64_t seed) {
  const float share = has_a_phone(body) ? spec.people_share
                      : body.parked     ? spec.parked_share
                                        : spec.vehicle_share;
  return !body.connected && Random(seed, Stream::kAnnouncer, body.id).chance(share);
}

Announcer::Announcer(std::string name, const Body& body, const Scenario& scenario, std::uint64_t seed)
    : name_(std::move(name)),
      body_(body.id),
      rate_hz_(scenario.announcers.rate_hz),
      random_(seed, Stream::kSensor, vehicle()),
      radio_(scenario.radio, Random(seed, Stream::kRadio, vehicle())),
      phase_(random_.below(kTruthStep.count())),
      sigma_m_((has_a_phone(body) ? scenario.announcers.phone_error_m : scenario.announcers.vehicle_error_m) *
               random_.uniform(0.7F, 1.3F)),
      stated_sigma_m_(sigma_m_ * random_.lognormal(0.2F)),  // A receiver only guesses at its own error.
      drift_(random_.uniform(10, 60)),
      error_(random_.noise_2d()) {}

bool Announcer::is_due(const Said& now) {
  const Duration longest = rate_hz_ > 0 ? from_seconds(1 / rate_hz_) : kLongestSilence;
  // Or all that stand would send in the same steps.
  if (!said_)
    said_ = {now.time - from_seconds(random_.uniform() * seconds(longest)), now.position, now.velocity};
  const bool is_due =
      said_->is_outdated_by(rate_hz_ > 0 ? Said{now.time, said_->position, said_->velocity} : now, longest);
  if (is_due) said_ = now;
  return is_due;
}

void Announcer::step(const Moment& moment, const Body& self, const Plane& plane,
                     std::vector<RecordedReport>& reports) {
  error_ = drift_.next(error_, random_);
  const Said now{moment.time + phase_,
                 self.position_after(static_cast<float>(seconds(phase_))) + error_ * sigma_m_, self.velocity};
  if (!is_due(now)) return;
  const std::optional<Duration> flight = radio_.carry();
  if (!flight) return;

  // A phone knows no size, and its heading only from its movement.
  const bool is_phone = has_a_phone(self);
  const float speed_mps = norm(self.velocity);
  Perception perception{.position = now.position, .heading_error_deg = random_.noise() * (is_phone ? 10 : 1)};
  perception.report = {.measured = now.time,
                       .heading_deg = self.heading_deg,
                       .speed_mps = std::max(0.0F, speed_mps + random_.noise() * (is_phone ? 0.2F : 0.05F)),
                       .sigma_m = stated_sigma_m_,
                       .size = is_phone ? Size{} : Size{self.size.length, self.size.width},
                       .range_m = 0,
                       .kind = self.kind};
  Report report = perception.to_report(plane);
  if (is_phone && speed_mps < kPhoneHasHeadingFromMps) report.heading_deg = kUnknownHeadingDeg;
  reports.push_back({.vehicle = name_, .arrives = now.time + *flight, .report = std::move(report)});
}

}  // namespace harborline::sim
