#include "records/report_reader.h"

#include <oneapi/tbb/parallel_for.h>

#include "base/names.h"
#include "model/profile_fields.h"
#include "records/given_detection.h"
#include "records/json_fields.h"
#include "records/object_scanner.h"

namespace harborline::records {
namespace {

void read_detection(JsonElement element, Detection& out) {
  using enum GivenDetection::Key;
  const auto fields = pick(element, GivenDetection::kKeys);
  GivenDetection given{.kind = fields[kClass].object_class()};
  if (const auto whole = fields[kId].if_it_is<std::int64_t>()) {
    given.set_id(*whole);
  } else if (fields[kId]) {
    given.set_id(fields[kId].name());
  }
  for (std::size_t key = kEast; key < GivenDetection::kKeyCount; ++key) {
    if (fields[key] || key <= kNorth) given.set(key, fields[key].real());
  }
  given.fill(out);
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

Station station_in(const Field& station) {
  if (!station || station.is_word("vehicle")) return Station::kVehicle;
  if (!station.is_word("roadside")) station.refuse(R"("vehicle" or "roadside")");
  return Station::kRoadside;
}

std::optional<SensorProfile> profile_in(const Field& given) {
  if (!given) return std::nullopt;
  const auto object = given.if_it_is<simdjson::dom::object>();
  if (!object) given.refuse("an object");
  std::array<Field, kProfileFields.size()> bounds;
  std::ranges::transform(kProfileFields, bounds.begin(),
                         [](const ProfileField& field) { return Field(field.name, std::nullopt); });
  for (const auto [key, value] : *object) assign(bounds, key, value);
  SensorProfile profile;
  for (std::size_t index = 0; index < bounds.size(); ++index) {
    if (bounds[index]) profile.*kProfileFields[index].member = bounds[index].real();
  }
  if (const auto fault = fault_in_profile(profile)) throw Error("{}", *fault);
  return profile;
}

Ground ground_in(const Field& field) {
  const auto [swaths, crowds] =
      pick(field.if_it_is<JsonElement>().value_or(JsonElement{}), {"swaths", "crowds"});
  const auto at_most = [](int most, const Field& number) {
    if (number.count() > static_cast<std::uint64_t>(most)) number.refuse(fmt::format("at most {}", most));
    return static_cast<std::uint8_t>(number.count());
  };
  if (swaths.list().size() > Ground::kMostSwaths || (crowds && crowds.list().size() > Ground::kMostCrowds))
    throw Error("its ground has over {} swaths or {} crowds", Ground::kMostSwaths, Ground::kMostCrowds);
  Ground ground;
  for (const JsonElement swath : swaths.list()) {
    const auto [ray, rays, from, to] = pick(swath, {"ray", "rays", "from", "to"});
    ground.swaths.push_back({at_most(Ground::kRays - 1, ray), at_most(Ground::kRays, rays),
                             at_most(Ground::kFarthestM, from), at_most(Ground::kFarthestM, to)});
  }
  if (!crowds) return ground;
  for (const JsonElement crowd : crowds.list()) {
    const auto [east, north, radius] = pick(crowd, {"east", "north", "radius"});
    ground.crowds.push_back({{east.real(), north.real()}, radius.real()});
  }
  return ground;
}

// Returns the field "objects", unread.
Field read_sender(JsonElement element, RecordedReport& out) {
  const auto [t, arrives, vehicle, group, make, station, unbound, thinned, profile, follows_loss, lat, lon,
              heading, speed, sigma, kind, length, width, height, range, fov, partial, ground, cut_short,
              objects] = pick(element, {"t",
                                        "arrives",
                                        "vehicle",
                                        "group",
                                        "make",
                                        "station",
                                        "unbound",
                                        "thinned",
                                        "enrolled_profile",
                                        "follows_loss",
                                        "lat",
                                        "lon",
                                        "heading",
                                        "speed",
                                        "sigma",
                                        "class",
                                        "length",
                                        "width",
                                        "height",
                                        "range",
                                        "fov",
                                        "partial_sector",
                                        "ground",
                                        "cut_short",
                                        "objects"});
  const Report defaults;
  Report& report = out.report;
  report.measured = t.time();
  out.arrives = arrives ? arrives.time() : report.measured;
  if (out.arrives < WallTime{}) (arrives ? arrives : t).refuse("0 or more, in Unix seconds");
  out.vehicle = vehicle.name();
  if (out.vehicle.empty()) vehicle.refuse("a name");
  out.group = group ? unless_placeholder(group.name()) : "";
  out.make = make ? unless_blank(make.name()) : "";
  out.station = station_in(station);
  out.is_unbound = unbound.is_true();
  out.thinned = thinned.is_true();
  out.profile = profile_in(profile);
  out.gives_station = static_cast<bool>(station);
  out.gives_thinned = static_cast<bool>(thinned);
  report.follows_loss = follows_loss.is_true();
  report.position = {lat.number(), lon.number()};
  report.heading_deg = heading.real();
  warn_if_no_heading(report.heading_deg);
  report.speed_mps = speed.real();
  report.sigma_m = sigma.real_or(defaults.sigma_m);
  report.kind = kind.object_class();
  report.size = {length.real_or(0), width.real_or(0), height.real_or(0)};
  report.range_m = range.real_or(defaults.range_m);
  report.fov_deg = fov.real_or(defaults.fov_deg);
  report.sector_is_partial = partial.is_true();
  report.ground = ground ? ground_in(ground) : Ground{};
  report.is_cut_short = cut_short.is_true();
  return objects;
}

// Scans the line's first list, and parses the line without that list's content. If no other list is left, and
// "objects" is one, then the one scanned was the objects.
bool read_by_short_cut(std::string_view line, RecordedReport& out) try {
  const std::size_t open = line.find('[');
  if (open == std::string_view::npos || line.size() > kMaxLineBytes) return false;
  thread_local std::string text;
  thread_local std::vector<Detection> scanned;
  text.assign(line).append(kScannerPadding, '\0');
  const char* end = scan_objects(&text[open], scanned);
  if (end == nullptr) return false;
  const std::string_view rest = line.substr(end - text.data() - 1);
  if (rest.find('[') != std::string_view::npos) return false;
  text.resize(open + 1);
  if (!read_sender(parse_json(text.append(rest)), out).if_it_is<simdjson::dom::array>()) return false;
  out.report.objects = scanned;
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace

void parse_report(const Line& line, RecordedReport& out) {
  try {
    if (!read_by_short_cut(line.text, out))
      read_detections(read_sender(parse_json(line.text), out), out.report.objects);
  } catch (const Error& error) {
    throw line.broken(error.what());
  }
  if (const auto fault = fault_in(out.report)) throw line.broken(*fault);
}

bool ReportReader::parse_block() {
  const bool is_live = pace_ == RecordingLines::kLive;
  next_in_block_ = 0;
  parsed_.clear();
  if (!lines_.next_block(block_, std::size_t{is_live ? 1U : 4U} << 20)) return false;
  parsed_.resize(block_.lines.size());
  const std::size_t lines_in_a_task = is_live ? parsed_.size() : 64;
  tbb::parallel_for(tbb::blocked_range<std::size_t>(0, parsed_.size(), lines_in_a_task), [this](auto some) {
    for (std::size_t index = some.begin(); index < some.end(); ++index) {
      try {
        parse_report(block_.lines[index], std::get<RecordedReport>(parsed_[index]));
      } catch (const BrokenLine& broken) {
        parsed_[index] = broken;
      }
    }
  });
  return true;
}

bool ReportReader::next(RecordedReport& out) {
  std::size_t index = 0;
  do {
    if (next_in_block_ == parsed_.size() && !parse_block()) return false;
    index = next_in_block_++;
    if (const auto* broken = std::get_if<BrokenLine>(&parsed_[index])) throw *broken;
    out = std::get<RecordedReport>(std::move(parsed_[index]));
    unbound_lines_ += out.is_unbound ? 1 : 0;
  } while (out.is_unbound);
  senders_.identify(out);
  line_ = block_.lines[index].number;
  is_arrival_given_ = arrivals_ == Arrivals::kUsed && out.arrives != out.report.measured;
  out.arrives = block_.arrivals[index];
  return true;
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
