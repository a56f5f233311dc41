// Bytes from the air. Whatever is taken must be a report that the service accepts.
#include "base/error.h"
#include "tests/fuzz/target.h"
#include "tests/v2x/samples.h"

namespace harborline::fuzz {

using v2x::Format;

std::vector<Bytes> seeds() {
  const std::string json = fmt::format(
      R"({{"message_type":"cpm","version":"2.1.1","message":{{"station_id":{},"management_container":{{)"
      R"("reference_time":1,"reference_position":{{"latitude":1,"longitude":2}}}},)"
      R"("sensor_information_container":[{{"sensor_id":1,"sensor_type":2,"perception_region_shape":{{)"
      R"("circular":{{"radius":500}}}}}}],"perceived_object_container":[{{"measurement_delta_time":0,)"
      R"("position":{{"x_coordinate":{{"value":5}},"y_coordinate":{{"value":9}}}}}}]}}}})",
      v2x::samples::kStation);
  std::vector<Bytes> all{Bytes(json.begin(), json.end())};
  Report report = v2x::samples::report_with(7);
  for (const Format format : {Format::kCpm211, Format::kCpm241, Format::kSdsm}) {
    all.push_back(v2x::messages_of(report, {format}, v2x::samples::kStation).front());
    report.fov_deg = 100;
  }
  const Bytes sdsm = all.back();
  all.push_back(v2x::samples::in_unsecured_wrapper(sdsm));
  all.push_back(v2x::samples::in_short_message(v2x::samples::in_signed_wrapper(sdsm), true));
  report.kind = ObjectClass::kCyclist;
  for (const Format format : {Format::kCam, Format::kVam, Format::kBsm, Format::kPsm})
    all.push_back(v2x::messages_of(report, {format}, v2x::samples::kStation).front());
  all.push_back(v2x::samples::in_signed_wrapper(all.back()));
  return all;
}

void run(ByteView input) {
  for (const Format format : {Format::kCpm211, Format::kCpm241, Format::kSdsm, Format::kOrange}) {
    const v2x::Translation result =
        v2x::samples::translator_for({format}).translate(input, v2x::samples::kNoon);
    invariant(result.outcome != v2x::Translation::kReport || !fault_in(result.report),
              "a translated report is within the limits");
  }
  // Whatever its station id.
  const v2x::Translation strangers =
      v2x::SenderTranslator(std::nullopt)
          .translate(v2x::open_envelope(input, [](const v2x::Envelope&) { return std::nullopt; }),
                     v2x::samples::kNoon, [](WallTime) { return true; });
  invariant(strangers.outcome != v2x::Translation::kReport || !fault_in(strangers.report),
            "and so is a stranger's");
}

}  // namespace harborline::fuzz
