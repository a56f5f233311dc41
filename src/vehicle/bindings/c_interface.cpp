#include <algorithm>
#include <span>

#include "base/error.h"
#include "bindings/harborline/client.h"
#include "client/client.h"
#include "wire/per_thread.h"

struct hl_client : harborline::client::Client {
  using Client::Client;
};

namespace harborline::client {
namespace {

static_assert(HL_PEDESTRIAN == raw(ObjectClass::kLast) && HL_REFUTED == raw(Status::kLast));
static_assert(BorneOut::of(HL_FIELD_CLASS).kind && BorneOut::of(HL_FIELD_SIZE).size &&
              BorneOut::of(HL_FIELD_HEADING).heading && BorneOut::of(HL_FIELD_VELOCITY).velocity);
static_assert(HL_UNKNOWN_HEADING == kUnknownHeadingDeg && HL_UNKNOWN_SPEED == kUnknownSpeedMps);

// Both keep a conversion to microseconds from overflowing.
constexpr double kLatestTimeS = 1e11;
constexpr double kLongestTimeoutS = 1e9;

std::string& last_error() { return wire::per_thread<std::string, struct LastError>(); }

// The result, or its zero with the cause left for hl_error. No exception may reach C.
auto guarded(auto call) -> decltype(call()) {
  try {
    return call();
  } catch (const std::exception& error) {
    last_error() = error.what();
    return {};
  }
}

Detection detection_of(const hl_detection& object) {
  if (object.kind >= kObjectClassCount) throw Error("the report is refused: an object's kind is no hl_class");
  return {.id = object.has_id ? std::optional(object.id) : std::nullopt,
          .kind = static_cast<ObjectClass>(object.kind),
          .offset = {object.east, object.north},
          .velocity = object.has_velocity ? std::optional(Vec2{object.v_east, object.v_north}) : std::nullopt,
          .heading_deg = object.has_heading ? std::optional(object.heading) : std::nullopt,
          .size = {object.length, object.width, object.height},
          .sigma_m = object.sigma,
          .confidence = object.confidence};
}

Report report_of(const hl_report& given) {
  if (!(given.time > 0 && given.time < kLatestTimeS))
    throw Error("the report is refused: time is not in Unix seconds");
  Report report{.measured = from_unix_seconds(given.time),
                .position = {given.lat, given.lon},
                .heading_deg = given.heading,
                .speed_mps = given.speed,
                .sigma_m = given.sigma,
                .size = {given.length, given.width, given.height},
                .range_m = given.range,
                .fov_deg = given.fov};
  report.objects.reserve(std::min(given.object_count, kMaxDetections));
  std::ranges::transform(std::span(given.objects, given.object_count), std::back_inserter(report.objects),
                         detection_of);
  return report;
}

hl_object object_of(const PlacedObject& object) {
  return {raw(object.id),      raw(object.kind),    raw(object.status), object.witnesses,
          object.position.lat, object.position.lon, object.velocity.x,  object.velocity.y,
          object.heading_deg,  object.size.length,  object.size.width,  object.size.height,
          object.existence,    object.age_s};
}

// What an hl_scene's pointers lead to.
struct OwnedScene : hl_scene {
  explicit OwnedScene(PlacedScene scene)
      : hl_scene{}, placed(std::move(scene)), storage(placed.objects.size()) {
    std::ranges::transform(placed.objects, storage.begin(), object_of);
    static_cast<hl_scene&>(*this) = {placed.segment.c_str(), raw(placed.frame), unix_seconds(placed.time),
                                     placed.degraded,        placed.truncated,  storage.data(),
                                     storage.size()};
  }

  PlacedScene placed;
  std::vector<hl_object> storage;
};

const OwnedScene* owner_of(const hl_scene* scene) { return static_cast<const OwnedScene*>(scene); }

}  // namespace

extern "C" {

hl_detection hl_default_detection() {
  const Detection defaults;
  return {.sigma = defaults.sigma_m, .confidence = defaults.confidence};
}

hl_report hl_default_report() {
  const Report defaults;
  return {.sigma = defaults.sigma_m, .range = defaults.range_m, .fov = defaults.fov_deg};
}

hl_client* hl_open(const char* credentials) {
  return guarded([&] { return new hl_client(credentials); });
}

hl_client* hl_open_with(const char* credentials, const hl_options* options) {
  return hl_open_asking(credentials, options, HL_ASK_BORNE_OUT);
}

hl_client* hl_open_asking(const char* credentials, const hl_options* options, std::uint32_t asks) {
  return guarded([&] {
    if ((asks & ~std::uint32_t{HL_ASK_BORNE_OUT | HL_ASK_GROUND}) != 0)
      throw Error("asks has a bit that is no hl_ask");
    const hl_options given = options != nullptr ? *options : hl_options{};
    return new hl_client(credentials, {given.uncertainty, given.frame_file != nullptr ? given.frame_file : "",
                                       (asks & HL_ASK_BORNE_OUT) != 0, (asks & HL_ASK_GROUND) != 0});
  });
}

void hl_close(hl_client* client) { delete client; }

bool hl_submit(hl_client* client, const hl_report* report) {
  return hl_submit_as(client, report, HL_UNKNOWN);
}

bool hl_submit_as(hl_client* client, const hl_report* report, std::uint32_t kind) {
  return guarded([&] {
    client->submit(report_of(*report), static_cast<ObjectClass>(std::min<std::uint32_t>(kind, UINT8_MAX)));
    return true;
  });
}

const hl_scene* hl_read(hl_client* client, double timeout) {
  return guarded([&]() -> const hl_scene* {
    auto scene = client->read(from_seconds(timeout > 0 ? std::min(timeout, kLongestTimeoutS) : 0));
    return scene ? new OwnedScene(std::move(*scene)) : nullptr;
  });
}

bool hl_crop(hl_client* client, double radius) {
  return guarded([&] {
    client->crop(radius);
    return true;
  });
}

bool hl_limit_rate(hl_client* client, double scenes_per_second) {
  return guarded([&] {
    client->limit_rate(scenes_per_second);
    return true;
  });
}

const char* hl_refusal(const hl_client* client) {
  const std::optional<Refusal> cause = client->refusal();
  return cause ? name_of(*cause).data() : nullptr;
}

bool hl_held(const hl_client* client) { return client->held(); }

float hl_sigma(const hl_scene* scene, std::size_t index) {
  return index < scene->object_count ? owner_of(scene)->placed.objects[index].sigma_m : 0;
}

std::uint32_t hl_borne_out(const hl_scene* scene, std::size_t index) {
  return index < scene->object_count ? owner_of(scene)->placed.objects[index].borne_out.bits() : 0;
}

bool hl_is_clear(const hl_scene* scene, const hl_place* corners, std::size_t corner_count) {
  return guarded([&] {
    std::vector<LatLon> polygon;
    for (const hl_place& corner : std::span(corners, corner_count))
      polygon.push_back({corner.lat, corner.lon});
    return owner_of(scene)->placed.is_clear(polygon);
  });
}

std::uint32_t hl_witnesses_at(const hl_scene* scene, double lat, double lon) {
  return owner_of(scene)->placed.witnesses_at({lat, lon});
}

double hl_age(const hl_scene* scene) { return seconds(owner_of(scene)->placed.age()); }
bool hl_stale(const hl_scene* scene) { return owner_of(scene)->placed.stale(); }
void hl_free(const hl_scene* scene) { delete owner_of(scene); }
const char* hl_error() { return last_error().c_str(); }
}

}  // namespace harborline::client
