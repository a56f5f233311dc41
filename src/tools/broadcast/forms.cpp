#include "broadcast/forms.h"

#include <bitset>
#include <map>

#include "base/error.h"
#include "base/text_hash.h"
#include "broadcast/clear_regions.h"
#include "records/ground_json.h"
#include "records/log_writer.h"
#include "v2x/cpm_detection.h"
#include "v2x/cpm_report.h"
#include "v2x/places.h"
#include "v2x/uper.h"

namespace harborline::broadcast {
namespace {

namespace cpm = v2x::cpm;

// A CPM reaches 1,310 m along each axis, so a longer segment is told in squares, each by a station of its
// own.
constexpr float kSquareM = 2000;
// An object's perception quality is this or more just if it is verified.
constexpr int kLeastVerifiedQuality = 8;
// The confidence by which ETSI says that a dimension is not to be trusted.
constexpr int kDimensionOutOfRange = 31;

// A perception region takes 22 bytes, and they have at most a third of a message.
constexpr std::size_t kBytesForARegion = 66;
constexpr std::size_t kMostRegions = 256;

// An id's low bits name its region, and are the same for most of a scene. A prime lets all the others count.
constexpr std::uint32_t kIdModulus = 65521;

using Ids = std::bitset<1 << 16>;

Bytes json_of(const Bulletin& bulletin) {
  const Scene& scene = bulletin.scene;
  std::string text;
  records::JsonText(text)
      .text(R"({"type":"scene","segment":)", bulletin.segment)
      .integer(R"(,"frame":)", raw(scene.frame))
      .time(R"(,"t":)", scene.time)
      .time(R"(,"late_after":)", bulletin.late_after)
      .boolean(R"(,"truncated":)", scene.truncated);
  records::append_objects(scene, bulletin.plane, text);
  if (scene.ground) records::append_ground(*scene.ground, bulletin.plane, text);
  text += '}';
  return {text.begin(), text.end()};
}

// A receiver would extrapolate a motion whatever its confidence. But it has to leave room for some box.
void set_guesses_apart(BorneOut borne_out, cpm::Object& told) {
  if (!borne_out.velocity) told.velocity.reset();
  if (!borne_out.heading) told.attitude.reset();
  if (!borne_out.kind && told.classes) told.classes->front().confidence = 1;
  for (auto* side : {&told.length, &told.width, &told.height}) {
    if (!borne_out.size && side->has_value()) (*side)->confidence = kDimensionOutOfRange;
  }
}

cpm::Object cpm_object_of(const SceneObject& object, Vec2 reference, float north_deg, Ids& taken) {
  auto id = static_cast<std::uint16_t>(raw(object.id) % kIdModulus);
  while (taken.test(id)) ++id;
  taken.set(id);
  cpm::Object told = v2x::cpm_object_of({.id = id,
                                         .kind = object.kind,
                                         .offset = turned_clockwise(object.position - reference, -north_deg),
                                         .velocity = turned_clockwise(object.velocity, -north_deg),
                                         .heading_deg = object.heading_deg - north_deg,
                                         .size = object.size,
                                         .sigma_m = object.sigma_m});
  if (object.sigma_m == 0)
    told.position.x.confidence = told.position.y.confidence = told.position.x.confidence.kMost;
  // A quality of 0 would say that nothing is there.
  told.quality = object.status == Status::kVerified
                     ? kLeastVerifiedQuality + v2x::rounded(7 * object.existence, 0, 7)
                     : v2x::rounded(7 * object.existence, 1, 7);
  if (object.status == Status::kVerified) set_guesses_apart(object.borne_out, told);
  return told;
}

cpm::Message head_of(const Bulletin& bulletin, Vec2 reference, std::size_t list) {
  const LatLon place = bulletin.plane.to_lat_lon(reference);
  const Vec2 square = (reference - bulletin.centre) * (1 / kSquareM);
  const std::string station =
      fmt::format("{} {} {} {}", std::lround(square.x), std::lround(square.y), list, bulletin.segment);
  cpm::Message head{.station = static_cast<std::uint32_t>(text_hash("station", station))};
  head.payload.management = {v2x::cpm_time_of(bulletin.scene.time),
                             {v2x::in_steps(place.lat), v2x::in_steps(place.lon), 1, 1}};
  head.payload.containers = {
      {cpm::FromRoadside{}},
      {cpm::Sensors{{.type = cpm::Sensor::kOthersMessagesFused, .is_shadowed = false}}}};
  return head;
}

std::vector<cpm::Message> cpms_of(const Bulletin& bulletin, const cpm::Regions& clear,
                                  std::size_t in_a_segment) {
  std::map<std::pair<float, float>, std::vector<const SceneObject*>> squares{{{0, 0}, {}}};
  for (const SceneObject& object : bulletin.scene.objects) {
    // A receiver would brake for it.
    if (object.status == Status::kRefuted) continue;
    const Vec2 steps = (object.position - bulletin.centre) * (1 / kSquareM);
    squares[{std::round(steps.x), std::round(steps.y)}].push_back(&object);
  }
  std::vector<cpm::Message> messages;
  Ids taken;
  for (const auto& [square, within] : squares) {
    const Vec2 reference = bulletin.centre + Vec2{square.first, square.second} * kSquareM;
    const float north_deg = bulletin.plane.north_heading_deg(reference);
    std::vector<cpm::Object> objects;
    objects.reserve(within.size());
    for (const SceneObject* object : within)
      objects.push_back(cpm_object_of(*object, reference, north_deg, taken));
    std::span<const cpm::Object> left = objects;
    for (std::size_t list = 0; list == 0 || !left.empty(); ++list) {
      const std::size_t count = std::min(left.size(), v2x::kMostSegments * in_a_segment);
      auto parts = v2x::with_objects(head_of(bulletin, reference, list), left.first(count), in_a_segment);
      if (list == 0 && reference == bulletin.centre && !clear.empty())
        parts.front().payload.containers.push_back({clear});
      std::ranges::move(parts, std::back_inserter(messages));
      left = left.subspan(count);
    }
  }
  return messages;
}

// The asn1c of Debian skips an addition three bytes at a time, and refuses a message if any are left over. So
// three bytes of padding go where they add five or seven in all.
Bytes padded(SceneLabel label) {
  Bytes plain = v2x::Encoder<std::monostate>::encode(label, {});
  if (plain.size() % 3 == 0) return plain;
  label.padding = Bytes(3);
  label.paddings_place = plain.size() % 3 == 1 ? 0 : 16;
  return v2x::Encoder<std::monostate>::encode(label, {});
}

std::vector<Bytes> encoded_cpms_of(const Bulletin& bulletin, Form form, const cpm::Regions& clear,
                                   std::size_t in_a_segment) {
  const cpm::Dictionary dictionary =
      form == Form::kCpm211 ? cpm::Dictionary::kCdd211 : cpm::Dictionary::kCdd241;
  std::vector<cpm::Message> messages = cpms_of(bulletin, clear, in_a_segment);
  SceneLabel label{.frame = static_cast<std::int64_t>(raw(bulletin.scene.frame)),
                   .late_after = v2x::cpm_time_of(bulletin.late_after),
                   .truncated = bulletin.scene.truncated,
                   .count = static_cast<int>(messages.size()),
                   .segment = {bulletin.segment.begin(), bulletin.segment.end()}};
  std::vector<Bytes> encoded;
  for (cpm::Message& message : messages) {
    label.number = static_cast<int>(encoded.size()) + 1;
    message.payload.scene_label = padded(label);
    encoded.push_back(cpm::encode(message, dictionary));
  }
  return encoded;
}

}  // namespace

std::optional<Bulletin> bulletin_of(const client::Delivered& delivered, const Plane& plane, Vec2 centre,
                                    Now now) {
  const auto& [setting, frame, window] = *delivered.held;
  if (delivered.freshness.stale(now.mono + kLeastTimeLeft) || frame.head.degraded) return std::nullopt;
  // By whichever time of day is earlier, so that one fast clock makes no late scene pass for fresh.
  const WallTime late_after = std::chrono::floor<std::chrono::milliseconds>(
      std::min(now.wall + (delivered.freshness.due - now.mono), frame.head.time) + kDeadline);
  return Bulletin{setting.segment_name, plane, wire::scene_of(frame), late_after, centre};
}

std::vector<Bytes> messages_of(const Bulletin& bulletin, Form form, std::size_t most_bytes) {
  if (form == Form::kJson) return {json_of(bulletin)};
  const cpm::Regions clear = clear_regions(bulletin.scene.ground.value_or(SceneGround{}), bulletin.centre,
                                           bulletin.plane.north_heading_deg(bulletin.centre),
                                           std::min(most_bytes / kBytesForARegion, kMostRegions));
  for (std::size_t in_a_segment = v2x::kObjectsInASegment;;) {
    std::vector<Bytes> messages = encoded_cpms_of(bulletin, form, clear, in_a_segment);
    const std::size_t longest = std::ranges::max_element(messages, {}, &Bytes::size)->size();
    in_a_segment = std::min(in_a_segment, bulletin.scene.objects.size());
    if (longest <= most_bytes || in_a_segment <= 1) return messages;
    in_a_segment = std::max<std::size_t>(in_a_segment * most_bytes / longest, 1);
  }
}

SceneLabel label_of(const cpm::Message& message) {
  if (!message.payload.scene_label) throw Error("it tells no scene");
  SceneLabel label;
  v2x::Decoder<std::monostate>::decode(*message.payload.scene_label, {}, label);
  return label;
}

}  // namespace harborline::broadcast
