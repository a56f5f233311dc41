// One vehicle's reports as it drives past objects that its sensors place with some noise.
#pragma once

#include "tests/wire/samples.h"
#include "wire/report_codec.h"

namespace harborline::samples {

inline Bytes request_of(const Report& report, wire::Request head = {}) {
  Bytes request;
  Writer writer(request);
  head.head_fields(writer);
  wire::write_report(report, request);
  return request;
}

class Drive {
 public:
  Drive(std::size_t objects, std::uint64_t seed) : random_(seed), truth_{kNoon, kOrigin, 90, kSpeedMps} {
    while (truth_.objects.size() < objects) truth_.objects.push_back(new_object());
  }

  Report advance(Duration step) {
    const auto step_s = static_cast<float>(seconds(step));
    truth_.measured += step;
    truth_.position.lon += kSpeedMps * step_s / 66'000;
    for (Detection& object : truth_.objects) {
      object.offset += (object.velocity.value_or(Vec2{}) - Vec2{kSpeedMps, 0}) * step_s;
      if (between(random_, 0, 2) < step_s || norm(object.offset) > 150) object = new_object();
    }
    Report report = truth_;
    for (Detection& object : report.objects) {
      object.offset += within(0.15F);
      object.velocity = object.velocity.value_or(Vec2{}) + within(0.2F);
      object.confidence = between(random_, 0.8F, 0.95F);
    }
    return report;
  }

 private:
  static constexpr float kSpeedMps = 12;

  Vec2 within(float reach) { return {between(random_, -reach, reach), between(random_, -reach, reach)}; }
  Detection new_object() {
    const auto kind = static_cast<ObjectClass>(random_() % kObjectClassCount);
    return {next_id_++, kind, within(70), within(10), between(random_, 0, 359), typical_size(kind)};
  }

  std::mt19937_64 random_;
  std::uint32_t next_id_ = 0;
  Report truth_;
};

}  // namespace harborline::samples
