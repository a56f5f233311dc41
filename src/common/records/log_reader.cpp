#include "records/log_reader.h"

#include "base/whole_number.h"
#include "records/ground_json.h"

namespace harborline::records {
namespace {

template <class Enum>
Enum one_of(const Field& field, std::string_view choices) {
  for (std::uint8_t value = 0; value <= raw(Enum::kLast); ++value) {
    if (name_of(Enum{value}) == field.text()) return Enum{value};
  }
  field.refuse(choices);
}

Duration span_in(const Field& milliseconds) {
  return from_seconds(std::clamp(milliseconds.number(), -1e12, 1e12) / 1000);
}

HoldCause hold_in(const Field& field) {
  return field ? one_of<HoldCause>(field, "a cause for holding a flag") : HoldCause::kNone;
}

class RecordParser {
 public:
  RecordParser(const City& city, VehicleNames& names) : city_(city), names_(names) {}

  std::optional<Record> record(JsonElement element) const {
    const std::string_view type = pick(element, {"type"})[0].text();
    if (type == "scene") return scene(element);
    if (type == "delivery") return delivery(element);
    if (type == "load") return load(element);
    if (type == "flag") return flag(element);
    if (type == "flag_event") return flag_event(element);
    return std::nullopt;
  }

 private:
  Vec2 place(const Field& lat, const Field& lon) const { return read_place(lat, lon, city_.plane()); }

  SegmentId segment_in(const Field& name) const {
    const auto segment = city_.segment_named(name.name());
    if (!segment) name.refuse("a segment of the city");
    return *segment;
  }

  static BorneOut borne_out_in(const Field& names) {
    unsigned bits = 0;
    if (!names) return {};
    for (const JsonElement name : names.list())
      bits |= 1U << (std::ranges::find(BorneOut::kNames, Field(names.key(), name).text()) -
                     BorneOut::kNames.begin());
    return BorneOut::of(bits);
  }

  SceneObject object(JsonElement element) const {
    const auto [id, kind, lat, lon, status, existence, witnesses, v_east, v_north, heading, length, width,
                height, age, sigma, borne_out] =
        pick(element, {"id", "class", "lat", "lon", "status", "existence", "witnesses", "v_east", "v_north",
                       "heading", "length", "width", "height", "age", "sigma", "borne_out"});
    const std::string name = id.name();
    const Vec2 position = place(lat, lon);
    const float north_deg = city_.plane().north_heading_deg(position);
    const auto number = whole_number<std::uint32_t>(name, 16);
    return {.id = ObjectId{number ? *number : static_cast<std::uint32_t>(std::hash<std::string>{}(name))},
            .kind = kind.object_class(),
            .status = one_of<Status>(status, "verified, unverified or refuted"),
            .witnesses = static_cast<std::uint8_t>(std::min<std::uint64_t>(witnesses.count(), UINT8_MAX)),
            .position = position,
            .velocity = turned_clockwise({v_east.real_or(0), v_north.real_or(0)}, north_deg),
            .heading_deg = heading.real_or(0) + north_deg,
            .size = {length.real_or(0), width.real_or(0), height.real_or(0)},
            .existence = existence.real(),
            .age_s = age.real_or(0),
            .sigma_m = sigma.real_or(0),
            .borne_out = borne_out_in(borne_out)};
  }

  Contributor contributor(JsonElement element) const {
    const auto [vehicle, trust, flags, version, held, cause, lat, lon] =
        pick(element, {"vehicle", "trust", "flags", "version", "held", "cause", "lat", "lon"});
    Contributor result{.vehicle = names_.add(vehicle.name())};
    if (trust)
      result.stamp = Stamp{version.count(), trust.real(), flags.small_count_or_zero(), held.is_true()};
    if (cause && !trust)
      result.withheld = cause_numbered(std::ranges::find(kCauseNames, cause.text()) - kCauseNames.begin());
    if (lat) result.position = place(lat, lon);
    return result;
  }

  SceneRecord scene(JsonElement element) const {
    const auto [segment, frame, t, stale, degraded, truncated, objects, vehicles, ground] =
        pick(element,
             {"segment", "frame", "t", "stale", "degraded", "truncated", "objects", "vehicles", "ground"});
    SceneRecord result{.scene = {.segment = segment_in(segment),
                                 .frame = FrameNumber{frame.count()},
                                 .time = t.time(),
                                 .degraded = degraded.is_true(),
                                 .truncated = truncated.is_true()},
                       .stale = stale.is_true()};
    result.scene.objects.reserve(objects.list().size());
    for (const JsonElement item : objects.list()) result.scene.objects.push_back(object(item));
    if (ground) result.scene.ground = read_ground(ground, city_.plane());
    for (const JsonElement item : vehicles.list()) result.vehicles.push_back(contributor(item));
    return result;
  }

  FlagRecord flag(JsonElement element) const {
    const auto [id, t, vehicle, kind, object_class, lat, lon, witnessed_by, hold, segment] = pick(
        element, {"id", "t", "vehicle", "kind", "class", "lat", "lon", "witnessed_by", "hold", "segment"});
    const std::string name = id.name();
    FlagRecord result{.vehicle = names_.add(vehicle.name()),
                      .serial = whole_number<std::uint32_t>(name.substr(name.rfind('-') + 1)).value_or(0),
                      .time = t.time(),
                      .kind = one_of<FlagKind>(kind, "a kind of flag"),
                      .object = object_class.object_class(),
                      .position = place(lat, lon),
                      .hold = hold_in(hold),
                      .segment = segment ? segment.name() : ""};
    for (const JsonElement witness : witnessed_by.list()) {
      result.witnessed_by.push_back(names_.add(Field("witnessed_by", witness).name()));
    }
    return result;
  }

  FlagEvent flag_event(JsonElement element) const {
    const auto [event, t, vehicle, first_serial, serial, hold, by, reason] =
        pick(element, {"event", "t", "vehicle", "first_serial", "serial", "hold", "by", "reason"});
    return {.vehicle = names_.add(vehicle.name()),
            .serial = serial.small_count_or_zero(),
            .time = t.time(),
            .by = std::string(by ? by.text() : ""),
            .reason = std::string(reason ? reason.text() : ""),
            .kind = one_of<FlagEventKind>(event, "cleared, worked_off, held or confirmed"),
            .hold = hold_in(hold),
            .first_serial = first_serial.small_count_or_zero()};
  }

  static LoadRecord load(JsonElement element) {
    const auto [t, region, pairs, sums, second_tier, refused, reports, dossiers, slowest] =
        pick(element, {"t", "region", "pairs", "sums", "second_tier", "refused", "reports", "dossiers",
                       "slowest_answer_ms"});
    const auto number =
        region.text().starts_with('r') ? whole_number<std::uint16_t>(region.text().substr(1)) : std::nullopt;
    if (!number) region.refuse("a region's name, such as r7");
    return {.region = RegionId{*number},
            .time = t.time(),
            .pairs = pairs.small_count_or_zero(),
            .sums = sums.small_count_or_zero(),
            .second_tier = second_tier.small_count_or_zero(),
            .refused = refused.small_count_or_zero(),
            .reports = reports.small_count_or_zero(),
            .vehicles = dossiers.small_count_or_zero(),
            .slowest_answer = slowest ? span_in(slowest) : Duration{}};
  }

  DeliveryRecord delivery(JsonElement element) const {
    const auto [vehicle, t, latency, delay, segment, frame, digest, stale, degraded] =
        pick(element,
             {"vehicle", "t", "latency_ms", "delay_ms", "segment", "frame", "digest", "stale", "degraded"});
    DeliveryRecord result{.vehicle = names_.add(vehicle.name()),
                          .time = t.time(),
                          .digest = digest.small_count_or_zero(),
                          .stale = stale.is_true(),
                          .degraded = degraded.is_true()};
    if (latency) {
      result.latency = span_in(latency);
      result.delay = delay ? span_in(delay) : Duration{};
      result.segment = segment_in(segment);
      result.frame = FrameNumber{frame.count()};
    }
    return result;
  }

  const City& city_;
  VehicleNames& names_;
};

}  // namespace

std::optional<Record> parse_record(const Line& line, const City& city, VehicleNames& names) {
  try {
    return RecordParser(city, names).record(parse_json(line.text));
  } catch (const Error& error) {
    throw line.broken(error.what());
  }
}

std::optional<Record> LogReader::next() {
  while (const std::optional<Line> line = lines_.next()) {
    if (std::optional<Record> record = parse_record(*line, city_, names_)) return record;
  }
  return std::nullopt;
}

}  // namespace harborline::records
