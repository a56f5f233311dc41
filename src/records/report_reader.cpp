#include "records/report_reader.h"

#include "records/json_fields.h"

namespace harborline::records {
namespace {

// A track number is only a hint, so one that doesn't fit is hashed. Trackers say -1 for "none".
std::optional<std::uint32_t> track_number(const Field& id) {
  if (!id) return std::nullopt;
  if (const auto whole = id.if_it_is<std::int64_t>(); whole && *whole <= UINT32_MAX) {
    return *whole < 0 ? std::nullopt : std::optional(static_cast<std::uint32_t>(*whole));
  }
  return static_cast<std::uint32_t>(std::hash<std::string>{}(id.name()));
}

void read_detection(JsonElement element, Detection& out) {
  const auto [id, kind, east, north, v_east, v_north, heading, length, width, height, sigma, confidence] =
      pick(element, {"id", "class", "east", "north", "v_east", "v_north", "heading", "length", "width",
                     "height", "sigma", "confidence"});
  out.id = track_number(id);
  out.kind = kind.object_class();
  out.offset = {east.real(), north.real()};
  if (v_east && v_north) out.velocity = Vec2{v_east.real(), v_north.real()};
  if (heading) out.heading_deg = heading.real();
  out.size = {length.real_or(0), width.real_or(0), height.real_or(0)};
  out.sigma_m = sigma.real_or(out.sigma_m);
  out.confidence = confidence.real_or(out.confidence);
}

void read_detections(const Field& objects, std::vector<Detection>& out) {
  out.clear();
  if (!objects) return;
  const simdjson::dom::array list = objects.list();
  out.reserve(std::min(list.size(), kMaxDetections));
  for (const JsonElement object : list) {
    if (out.size() > kMaxDetections) return;  // Enough for fault_in to refuse.
    try {
      read_detection(object, out.emplace_back());
    } catch (const Error& error) {
      throw Error("object {}: {}", out.size(), error.what());
    }
  }
}

void read_report(JsonElement element, RecordedReport& out) {
  const auto [t, arrives, vehicle, group, lat, lon, heading, speed, sigma, length, width, height, range, fov,
              objects] = pick(element, {"t", "arrives", "vehicle", "group", "lat", "lon", "heading", "speed",
                                        "sigma", "length", "width", "height", "range", "fov", "objects"});
  const Report defaults;
  Report& report = out.report;
  report.measured = t.time();
  out.arrives = arrives ? arrives.time() : report.measured;
  out.vehicle = vehicle.name();
  if (out.vehicle.empty()) vehicle.refuse("a name");
  out.group = group ? group.name() : "";
  report.position = {lat.number(), lon.number()};
  report.heading_deg = heading.real();
  report.speed_mps = speed.real();
  report.sigma_m = sigma.real_or(defaults.sigma_m);
  report.size = {length.real_or(0), width.real_or(0), height.real_or(0)};
  report.range_m = range.real_or(defaults.range_m);
  report.fov_deg = fov.real_or(defaults.fov_deg);
  read_detections(objects, report.objects);
}

}  // namespace

void parse_report(const Line& line, RecordedReport& out) {
  try {
    read_report(parse_json(line.text), out);
  } catch (const Error& error) {
    throw line.broken(error.what());
  }
  if (const auto fault = fault_in(out.report)) throw line.broken(*fault);
}

bool ReportReader::next(RecordedReport& out) {
  const std::optional<Line> line = lines_.next();
  if (line) parse_report(*line, out);
  return line.has_value();
}

bool ReportReader::next(RecordedReport& out, BrokenLines& broken) {
  while (true) {
    try {
      return next(out);
    } catch (const BrokenLine& line) {
      broken.add(line.what());
    }
  }
}

}  // namespace harborline::records
