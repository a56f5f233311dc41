#include "records/report_writer.h"

#include <fmt/format.h>

#include <utility>

#include "model/profile_fields.h"
#include "records/json_text.h"

namespace harborline::records {
namespace {

void put_given(Size size, JsonText& json) {
  if (size.length > 0) json.fixed<2>(R"(,"length":)", size.length);
  if (size.width > 0) json.fixed<2>(R"(,"width":)", size.width);
  if (size.height > 0) json.fixed<2>(R"(,"height":)", size.height);
}

// Unrounded, since `drive` compares it with an enrolment.
void put(const SensorProfile& profile, JsonText& json) {
  json.raw(R"(,"enrolled_profile":)");
  char before = '{';
  for (const ProfileField& field : kProfileFields)
    json.raw(fmt::format(R"({}"{}":{})", std::exchange(before, ','), field.name, profile.*field.member));
  json.raw("}");
}

[[gnu::noinline]] void put(const Ground& ground, JsonText& json) {
  json.raw(R"(,"ground":{"swaths":[)");
  for (const auto& [first_ray, rays, from_m, to_m] : ground.swaths)
    json.item().raw(
        fmt::format(R"({{"ray":{},"rays":{},"from":{},"to":{}}})", first_ray, rays, from_m, to_m));
  json.raw(R"(],"crowds":[)");
  for (const auto& [offset, radius_m] : ground.crowds) {
    json.item().fixed<2>(R"({"east":)", offset.x).fixed<2>(R"(,"north":)", offset.y);
    json.fixed<2>(R"(,"radius":)", radius_m).raw("}");
  }
  json.raw("]}");
}

void put(const Detection& object, JsonText& json) {
  const Detection defaults;
  json.item().raw("{");
  if (object.id) json.integer(R"("id":)", *object.id).raw(",");
  json.text(R"("class":)", name_of(object.kind));
  json.fixed<2>(R"(,"east":)", object.offset.x).fixed<2>(R"(,"north":)", object.offset.y);
  if (object.velocity)
    json.fixed<2>(R"(,"v_east":)", object.velocity->x).fixed<2>(R"(,"v_north":)", object.velocity->y);
  if (object.heading_deg) json.fixed<1>(R"(,"heading":)", *object.heading_deg);
  put_given(object.size, json);
  if (object.sigma_m != defaults.sigma_m) json.fixed<2>(R"(,"sigma":)", object.sigma_m);
  if (object.confidence != defaults.confidence) json.fixed<2>(R"(,"confidence":)", object.confidence);
  json.raw("}");
}

}  // namespace

[[gnu::flatten]] void append_report(const RecordedReport& recorded, std::string& out) {
  const Report& report = recorded.report;
  JsonText json(out);
  json.time(R"({"t":)", report.measured);
  if (recorded.arrives != report.measured) json.time(R"(,"arrives":)", recorded.arrives);
  json.text(R"(,"vehicle":)", recorded.vehicle);
  if (!recorded.group.empty()) json.text(R"(,"group":)", recorded.group);
  if (!recorded.make.empty()) json.text(R"(,"make":)", recorded.make);
  if (recorded.station == Station::kRoadside) json.raw(R"(,"station":"roadside")");
  if (recorded.is_unbound) json.raw(R"(,"unbound":true)");
  if (recorded.thinned) json.raw(R"(,"thinned":true)");
  if (recorded.profile && *recorded.profile != SensorProfile{}) put(*recorded.profile, json);
  if (report.follows_loss) json.raw(R"(,"follows_loss":true)");
  json.fixed<8>(R"(,"lat":)", report.position.lat).fixed<8>(R"(,"lon":)", report.position.lon);
  json.fixed<2>(R"(,"heading":)", report.heading_deg).fixed<2>(R"(,"speed":)", report.speed_mps);
  json.fixed<2>(R"(,"sigma":)", report.sigma_m);
  if (report.kind != ObjectClass::kUnknown) json.text(R"(,"class":)", name_of(report.kind));
  put_given(report.size, json);
  json.fixed<2>(R"(,"range":)", report.range_m).fixed<2>(R"(,"fov":)", report.fov_deg);
  if (report.sector_is_partial) json.raw(R"(,"partial_sector":true)");
  if (report.ground.is_given()) put(report.ground, json);
  if (report.is_cut_short) json.raw(R"(,"cut_short":true)");
  json.raw(R"(,"objects":[)");
  for (const Detection& object : report.objects) put(object, json);
  json.raw("]}\n");
}

void ReportWriter::write(const RecordedReport& recorded) {
  line_.clear();
  append_report(recorded, line_);
  file_.write(line_);
}

}  // namespace harborline::records
