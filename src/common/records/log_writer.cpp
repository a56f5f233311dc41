#include "records/log_writer.h"

#include <fmt/format.h>

#include "city/local_chart.h"
#include "records/ground_json.h"

namespace harborline::records {
namespace {

constexpr std::size_t kUsualItemBytes = 290;

void put(BorneOut borne_out, JsonText& json) {
  json.raw(R"(,"borne_out":[)");
  for (std::size_t bit = 0; bit < BorneOut::kNames.size(); ++bit) {
    if (borne_out.bits() >> bit & 1) json.item().raw("\"").raw(BorneOut::kNames[bit]).raw("\"");
  }
  json.raw("]");
}

void put(const SceneObject& object, const Plane& plane, const LocalChart& chart, JsonText& json) {
  json.item()
      .hexadecimal(R"({"id":")", raw(object.id))
      .raw(R"(","class":")")
      .raw(name_of(object.kind))
      .raw("\"");
  put_place(chart.to_lat_lon(object.position), json);
  json.raw(R"(,"status":")").raw(name_of(object.status));
  json.fixed<3>(R"(","existence":)", object.existence).integer(R"(,"witnesses":)", object.witnesses);
  put_motion(object, plane, json);
  json.fixed<3>(R"(,"age":)", object.age_s);
  if (object.sigma_m > 0) json.fixed<2>(R"(,"sigma":)", object.sigma_m);
  if (object.borne_out != BorneOut{}) put(object.borne_out, json);
  json.raw("}");
}

LocalChart chart_of(const Scene& scene, const Plane& plane) {
  return {plane, scene.objects.empty() ? Vec2{} : scene.objects.front().position};
}

void put_objects(const Scene& scene, const Plane& plane, const LocalChart& chart, JsonText& json) {
  json.raw(R"(,"objects":[)");
  for (const SceneObject& object : scene.objects) put(object, plane, chart, json);
  json.raw("]");
}

// Trust is not rounded, which could carry it across the threshold.
void put(const std::optional<Stamp>& stamp, JsonText& json) {
  if (stamp) {
    json.exact(R"(,"trust":)", stamp->trust)
        .integer(R"(,"flags":)", stamp->flags)
        .integer(R"(,"version":)", stamp->version);
    if (stamp->held) json.raw(R"(,"held":true)");
  } else {
    json.raw(R"(,"trust":null,"flags":null,"version":null)");
  }
}

}  // namespace

void LogFormat::append(const Record& record, std::string& out) const {
  std::visit([&](const auto& body) { append(body, out); }, record);
}

[[gnu::flatten]] void append_objects(const Scene& scene, const Plane& plane, std::string& out) {
  out.reserve(out.size() + scene.objects.size() * kUsualItemBytes);
  JsonText json(out);
  put_objects(scene, plane, chart_of(scene, plane), json);
}

[[gnu::flatten]] void LogFormat::append(const SceneRecord& record, std::string& out) const {
  const Scene& scene = record.scene;
  const Plane& plane = city.plane();
  const LocalChart chart = chart_of(scene, plane);
  out.reserve(out.size() + (scene.objects.size() + record.vehicles.size()) * kUsualItemBytes);
  std::string ground;
  if (scene.ground) append_ground(*scene.ground, plane, ground);
  JsonText json(out);
  json.text(R"({"type":"scene","segment":)", city.segment(scene.segment).name);
  json.integer(R"(,"frame":)", raw(scene.frame)).time(R"(,"t":)", scene.time + time_shift);
  json.boolean(R"(,"stale":)", record.stale).boolean(R"(,"degraded":)", scene.degraded);
  if (scene.truncated) json.raw(R"(,"truncated":true)");
  put_objects(scene, plane, chart, json);
  json.raw(ground).raw(R"(,"vehicles":[)");
  const VehicleNames::Lookup lookup(names);
  for (const Contributor& contributor : record.vehicles) {
    json.item().text(R"({"vehicle":)", lookup.name_of(contributor.vehicle));
    put(contributor.stamp, json);
    if (const auto cause = contributor.cause()) json.text(R"(,"cause":)", name_of(*cause));
    put_place(chart.to_lat_lon(contributor.position), json);
    json.raw("}");
  }
  json.raw("]}\n");
}

void LogFormat::append(const FlagRecord& flag, std::string& out) const {
  const std::string vehicle = names.name_of(flag.vehicle);
  JsonText json(out);
  json.text(R"({"type":"flag","id":)", fmt::format("{}-{}", vehicle, flag.serial));
  json.time(R"(,"t":)", flag.time + time_shift).text(R"(,"vehicle":)", vehicle);
  json.text(R"(,"kind":)", name_of(flag.kind)).text(R"(,"class":)", name_of(flag.object));
  put_place(city.plane().to_lat_lon(flag.position), json);
  if (!flag.segment.empty()) json.text(R"(,"segment":)", flag.segment);
  if (flag.held()) json.text(R"(,"held":true,"hold":)", name_of(flag.hold));
  json.raw(R"(,"witnessed_by":[)");
  for (const VehicleId witness : flag.witnessed_by) json.item().text("", names.name_of(witness));
  json.raw("]}\n");
}

void LogFormat::append(const FlagEvent& event, std::string& out) const {
  JsonText json(out);
  json.text(R"({"type":"flag_event","event":)", name_of(event.kind));
  json.time(R"(,"t":)", event.time + time_shift).text(R"(,"vehicle":)", names.name_of(event.vehicle));
  json.integer(R"(,"first_serial":)", event.first_serial).integer(R"(,"serial":)", event.serial);
  if (event.hold != HoldCause::kNone) json.text(R"(,"hold":)", name_of(event.hold));
  if (!event.by.empty()) json.text(R"(,"by":)", event.by).text(R"(,"reason":)", event.reason);
  json.raw("}\n");
}

void LogFormat::append(const LoadRecord& load, std::string& out) const {
  JsonText json(out);
  json.time(R"({"type":"load","t":)", load.time + time_shift).integer(R"(,"region":"r)", raw(load.region));
  json.integer(R"(","pairs":)", load.pairs).integer(R"(,"sums":)", load.sums);
  json.integer(R"(,"second_tier":)", load.second_tier).integer(R"(,"refused":)", load.refused);
  json.integer(R"(,"reports":)", load.reports).integer(R"(,"dossiers":)", load.vehicles);
  json.fixed<3>(R"(,"slowest_answer_ms":)", seconds(load.slowest_answer) * 1000).raw("}\n");
}

void LogFormat::append(const DeliveryRecord& delivery, std::string& out) const {
  JsonText json(out);
  json.text(R"({"type":"delivery","vehicle":)", names.name_of(delivery.vehicle));
  json.time(R"(,"t":)", delivery.time + time_shift);
  if (delivery.latency) {
    json.fixed<3>(R"(,"latency_ms":)", seconds(*delivery.latency) * 1000);
    json.fixed<3>(R"(,"delay_ms":)", seconds(delivery.delay) * 1000);
    json.text(R"(,"segment":)", city.segment(delivery.segment).name);
    json.integer(R"(,"frame":)", raw(delivery.frame)).integer(R"(,"digest":)", delivery.digest);
  } else {
    json.raw(R"(,"latency_ms":null)");
  }
  json.boolean(R"(,"stale":)", delivery.stale).boolean(R"(,"degraded":)", delivery.degraded).raw("}\n");
}

void LogWriter::write(const Record& record) {
  thread_local std::string line;
  line.clear();
  format_.append(record, line);
  file_.write(line);
}

}  // namespace harborline::records
