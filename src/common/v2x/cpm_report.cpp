#include "v2x/cpm_report.h"

#include "base/its_time.h"
#include "base/overloaded.h"
#include "v2x/bits.h"
#include "v2x/cpm_detection.h"
#include "v2x/places.h"

namespace harborline::v2x {
namespace {

// In two dimensions, 95% of errors are within this many standard deviations.
constexpr float kSigmasInEllipse = 2.448F;
constexpr int kLeastPercentSeen = 50;
// A sender's shapes are not believed while most of about so many of its latest objects lie off them. Fewer
// takes a tracker that carries objects on for one that lies.
constexpr float kObjectsWeighed = 32;
// A thinned list gives a group again within this.
constexpr Duration kCrowdLasts = 1100ms;
constexpr float kCrowdMarginM = 2;
constexpr float kSameCrowdM = 0.5F;
// A vehicle turns only as it goes, and by about 10 degrees in this way. Less takes a wandering fix for a
// turn.
constexpr float kStandsWithinM = 1;
constexpr std::size_t kMostCrowds = 256;

template <class Content>
void for_each(const cpm::Payload& payload, const auto& act) {
  for (const cpm::Container& container : payload.containers) {
    if (const auto* content = std::get_if<Content>(&container.content)) act(*content);
  }
}

// Nodes cast a sender's shadows from its position, which for such a sensor would be the wrong ones.
bool is_mounted_elsewhere(const cpm::Shape& shape) {
  constexpr double kFarthestMountCm = 800;
  using Mount = std::optional<cpm::Point>;
  const Mount mount = std::visit(Overloaded{[](const cpm::Circle& circle) { return circle.centre; },
                                            [](const cpm::Radial& radial) { return radial.apex; },
                                            [](const cpm::Radials& radials) {
                                              return Mount{cpm::Point{radials.x.value, radials.y.value}};
                                            },
                                            [](const auto& /*area*/) { return Mount{}; }},
                                 shape);
  return mount && std::hypot(mount->x.value, mount->y.value) > kFarthestMountCm;
}

// One that is listed again and again stays one. Once there is no room, the nearest grows to hold it.
void add_to(std::vector<Ground::Crowd>& crowds, Ground::Crowd crowd) {
  const auto growth_m = [&](const Ground::Crowd& one) {
    return std::max(norm(one.offset - crowd.offset) + crowd.radius_m - one.radius_m, 0.0F);
  };
  const auto nearest = std::ranges::min_element(crowds, {}, growth_m);
  if (crowds.empty() || (growth_m(*nearest) > kSameCrowdM && crowds.size() < Ground::kMostCrowds))
    return crowds.push_back(crowd);
  nearest->radius_m += growth_m(*nearest);
}

// No message says where on the ground that lies.
bool is_on_a_trailer(const cpm::Shape& shape) {
  const auto* radials = std::get_if<cpm::Radials>(&shape);
  return radials != nullptr && radials->reference_point != 0;
}

Vista search(const Outlook& outlook, const Outfit& outfit, Vec2 centre, const Report& report) {
  const bool is_fixed = outfit.station == Station::kRoadside;
  return outlook.vista_from(centre, report.size.length,
                            is_fixed ? std::nullopt : std::optional(report.heading().value_or(0)));
}

cpm::Shape shape_of(const Report& report, Vec2 centre, cpm::Dictionary dictionary) {
  const cpm::Point apex{rounded(100 * centre.x, -32768, 32767), rounded(100 * centre.y, -32768, 32767)};
  const cpm::Length range = rounded(10 * report.range_m, 0, cpm::Length::kMost);
  if (report.fov_deg >= 360) return cpm::Circle{apex, range};
  if (!report.heading() || report.fov_deg < 1) return cpm::Circle{apex, 0};
  const float middle_deg =
      dictionary == cpm::Dictionary::kCdd211 ? report.heading_deg : 90 - report.heading_deg;
  return cpm::Radial{
      {range, in_tenths(middle_deg - report.fov_deg / 2), in_tenths(middle_deg + report.fov_deg / 2)}, apex};
}

}  // namespace

// ETSI places a vehicle by the middle of its front. Orange's senders give their centres.
Vec2 centre_from_reference(const Report& report, const Outfit& outfit) {
  if (outfit.station == Station::kRoadside || outfit.format == Format::kOrange || !report.heading())
    return {};
  const Size size = outfit.size.length > 0 ? outfit.size : report.size;
  return direction_of(report.heading_deg) * (-size_or_typical(size, ObjectClass::kCar).length / 2);
}

WallTime time_of(const cpm::Payload& payload) {
  return kItsEpoch + std::chrono::milliseconds(payload.management.time.value);
}

std::optional<float> sigma_of(const cpm::ReferencePosition& reference) {
  if (reference.semi_major == 0 || reference.semi_major == cpm::Length::kMost) return std::nullopt;
  return 0.01F * static_cast<float>(reference.semi_major) / kSigmasInEllipse;
}

cpm::ReferencePosition reference_at(LatLon place, float sigma_m) {
  const cpm::Length bound = rounded(100 * kSigmasInEllipse * sigma_m, 1, 4094);
  return {in_steps(place.lat), in_steps(place.lon), bound, bound};
}

Outlook CpmReader::read_sensors(const cpm::Payload& payload, const Outfit& outfit, Vec2 centre,
                                const Report& report) {
  const bool is_fixed = outfit.station == Station::kRoadside;
  Outlook of_sensors(dictionary_of(outfit.format));
  bool is_described = false;
  bool has_relay = false;
  bool has_own_sensor = false;
  for_each<cpm::Sensors>(payload, [&](const cpm::Sensors& sensors) {
    is_described = true;
    for (const cpm::Sensor& sensor : sensors) {
      named_.set(sensor.id);
      has_own_sensor |= sensor.type != cpm::Sensor::kOthersMessagesFused;
      relaying_[sensor.id] = sensor.type == cpm::Sensor::kOthersMessagesFused;
      if (relaying_[sensor.id]) {
        has_relay = true;
      } else if (sensor.shape && is_on_a_trailer(*sensor.shape)) {
        of_sensors.add_unsure(std::nullopt);
      } else if (sensor.confidence.value_or(kLeastPercentSeen) < kLeastPercentSeen ||
                 (is_fixed && sensor.shape && is_mounted_elsewhere(*sensor.shape))) {
        of_sensors.add_unsure(sensor.shape);
      } else if (sensor.shape) {
        of_sensors.add(*sensor.shape);
      }
    }
  });
  if (is_described) {
    describes_a_relay_ = has_relay;
    only_relays_ = !has_own_sensor;
    settled_ = named_;
    // A sensor with no shape has recovered.
    if (of_sensors.is_empty() && searched_.has_unsure()) {
      vista_.reset();
      searched_ = of_sensors;
      searched_heading_deg_.reset();
    }
  }
  // Its list would be left empty, and so deny all that others see.
  if (only_relays_) refuse("its list is fused from others' messages");
  if (unturned_at_ && norm(step_between(*unturned_at_, report.position)) > kStandsWithinM)
    unturned_at_.reset();
  // Sensors turn with their vehicle, which leaves its sector as it was.
  const std::optional<float> heading_deg = is_fixed ? 0 : report.heading();
  if (of_sensors.is_empty() && heading_deg && !searched_heading_deg_) of_sensors = searched_;
  if (!of_sensors.is_empty() && !(heading_deg && searched_heading_deg_ &&
                                  of_sensors.is_turned(searched_, *heading_deg - *searched_heading_deg_))) {
    vista_ = search(of_sensors, outfit, centre, report);
    searched_ = of_sensors;
    searched_heading_deg_ = heading_deg;
    unturned_at_ = heading_deg ? std::nullopt : std::optional(report.position);
  }
  return of_sensors;
}

// Regions hold for this message alone.
std::optional<Vista> CpmReader::read_regions(const cpm::Payload& payload, Outlook now, const Outfit& outfit,
                                             Vec2 centre, const Report& report) const {
  bool is_as_its_sensors = crowds_.empty();
  const bool is_from_memory = now.is_empty();
  if (is_from_memory) {
    Sector sector = vista_ ? vista_->sector : Sector{report.range_m, report.fov_deg};
    if (!vista_ || outfit.station == Station::kVehicle) sector.heading_deg = report.heading().value_or(0);
    now.add(centre, sector);
  }
  for_each<cpm::Regions>(payload, [&](const cpm::Regions& regions) {
    is_as_its_sensors = false;
    for (const cpm::Region& region : regions)
      region.confidence >= kLeastPercentSeen ? now.add(region.shape) : now.take_away(region.shape);
  });
  if (is_as_its_sensors) return vista_;
  for (const Crowd& crowd : crowds_)
    now.add_crowd(centre + step_between(report.position, crowd.place), crowd.radius_m);
  Vista vista = search(now, outfit, centre, report);
  if (is_from_memory && vista_) {
    vista.has_more |= vista_->has_more;
    for (int ray = 0; ray < kRays; ++ray)
      vista.metres[ray] = (vista.metres[ray] | vista_->metres[ray]) & ~vista_->gap_metres[ray];
    std::ranges::transform(vista.farthest_m, vista_->farthest_m, vista.farthest_m.begin(), std::ranges::max);
  }
  return vista;
}

void CpmReader::take_sector(Vista vista, bool is_fixed, Report& report) {
  report.range_m = vista.sector.range_m;
  report.fov_deg = vista.sector.fov_deg;
  if (is_fixed) report.heading_deg = vista.sector.heading_deg;
  if (!vista.has_more) return;
  for (const Detection& object : report.objects) {
    const bool is_explained = vista.explains(object.offset, is_fixed ? 0 : report.heading().value_or(0));
    unexplained_ += ((is_explained ? 0.0F : 1.0F) - unexplained_) / kObjectsWeighed;
  }
  report.sector_is_partial = unexplained_ < 0.5F;
  if (!report.sector_is_partial) return;
  if (!is_fixed && !report.heading() && !(vista_ && unturned_at_)) vista.forget_bearings();
  Ground ground{vista.swaths(is_fixed ? rounded(vista.sector.heading_deg / Ground::kRayDeg, 0, kRays) : 0)};
  for (const Crowd& crowd : crowds_) {
    const Vec2 offset = step_between(report.position, crowd.place);
    if (norm(offset) - crowd.radius_m < Ground::kFarthestM) add_to(ground.crowds, {offset, crowd.radius_m});
  }
  if (ground.is_given()) report.ground = std::move(ground);
}

// The object is the report's last.
void CpmReader::note_crowd(const cpm::Object& object, const Report& report) {
  const auto is_group = [](const cpm::Classification& one) {
    return std::holds_alternative<cpm::Group>(one.kind);
  };
  if (!object.classes || std::ranges::none_of(*object.classes, is_group)) return;
  const Detection& group = report.objects.back();
  float radius_m = std::hypot(group.size.length, group.size.width) / 2;
  if (const auto& outline =
          std::get<cpm::Group>(std::ranges::find_if(*object.classes, is_group)->kind).outline)
    radius_m = std::max(radius_m, Outlook::extent_m(*outline));
  if (crowds_.size() == kMostCrowds) crowds_.erase(crowds_.begin());
  crowds_.push_back({report.measured, displaced(report.position, group.offset), radius_m + kCrowdMarginM});
}

bool CpmReader::is_hearsay(const cpm::Object& object) const {
  if (!object.sensors && describes_a_relay_) refuse("its list is fused from others' messages");
  return relaying_.any() && object.sensors &&
         std::ranges::all_of(*object.sensors, [&](cpm::Byte id) { return relaying_.test(id); });
}

Report CpmReader::report_of(const cpm::Payload& payload, const Outfit& outfit,
                            absl::FunctionRef<void(Report&)> add_motion) {
  if (payload.scene_label) refuse("its list is fused from others' messages");
  const cpm::ReferencePosition& reference = payload.management.position;
  Report report = outfit.blank_report();
  report.measured = time_of(payload);
  report.position = place_at(reference.lat, reference.lon);
  report.sigma_m = sigma_of(reference).value_or(report.sigma_m);
  for_each<cpm::FromVehicle>(payload, [&](const cpm::FromVehicle& vehicle) {
    if (vehicle.heading.is_available()) report.heading_deg = 0.1F * static_cast<float>(vehicle.heading.value);
  });
  // Its centre and its sector both go by its heading.
  const bool gives_heading = report.heading().has_value();
  if (!gives_heading) add_motion(report);
  const Vec2 centre = centre_from_reference(report, outfit);
  if (centre != Vec2{}) report.position = displaced(report.position, centre);
  if (gives_heading) add_motion(report);
  Outlook of_sensors = read_sensors(payload, outfit, centre, report);
  std::erase_if(crowds_, [&](const Crowd& crowd) {
    return std::chrono::abs(report.measured - crowd.listed) > kCrowdLasts;
  });
  names_a_new_sensor_ &= std::exchange(listed_, report.measured) == report.measured;
  for_each<cpm::Objects>(payload, [&](const cpm::Objects& objects) {
    report.objects.reserve(objects.listed.size());
    for (const cpm::Object& object : objects.listed) {
      has_named_sensors_ |= object.sensors.has_value();
      if (object.sensors) {
        for (const cpm::Byte id : *object.sensors) named_.set(id);
        names_a_new_sensor_ |=
            std::ranges::none_of(*object.sensors, [&](cpm::Byte id) { return settled_.test(id); });
      }
      if (is_hearsay(object)) continue;
      report.objects.emplace_back(detection_of(object)).offset += centre * -1;
      note_crowd(object, report);
    }
  });
  if (const auto vista = read_regions(payload, std::move(of_sensors), outfit, centre, report))
    take_sector(*vista, outfit.station == Station::kRoadside, report);
  return report;
}

cpm::Time cpm_time_of(WallTime time) {
  return std::chrono::round<std::chrono::milliseconds>(time - kItsEpoch).count();
}

std::vector<cpm::Message> with_objects(const cpm::Message& head, std::span<const cpm::Object> objects,
                                       std::size_t in_a_segment) {
  const auto count = static_cast<int>((objects.size() + in_a_segment - 1) / in_a_segment);
  std::vector<cpm::Message> messages(std::max(count, 1), head);
  const auto perceived = static_cast<int>(std::min<std::size_t>(objects.size(), cpm::Byte::kMost));
  for (int number = 1; number <= count; ++number) {
    const auto listed = objects.first(std::min(objects.size(), in_a_segment));
    objects = objects.subspan(listed.size());
    cpm::Payload& payload = messages[number - 1].payload;
    payload.containers.push_back({cpm::Objects{perceived, {listed.begin(), listed.end()}}});
    if (count > 1) payload.management.segment = {count, number};
  }
  return messages;
}

std::vector<cpm::Message> cpms_of(const Report& report, const Outfit& outfit, std::uint32_t station_id) {
  const Vec2 centre = centre_from_reference(report, outfit);
  const LatLon reference = displaced(report.position, centre * -1);
  cpm::Message head{.station = station_id};
  head.payload.management = {cpm_time_of(report.measured), reference_at(reference, report.sigma_m)};
  const cpm::Angle heading{report.heading() ? in_tenths(report.heading_deg) : cpm::AngleValue{3601}};
  cpm::Sensors sensors(1);
  sensors.front().type = cpm::Sensor::kOwnSensorsFused;
  sensors.front().shape = shape_of(report, centre, dictionary_of(outfit.format));
  head.payload.containers = {outfit.station == Station::kRoadside
                                 ? cpm::Container{cpm::FromRoadside{}}
                                 : cpm::Container{cpm::FromVehicle{heading}}};
  std::vector<cpm::Object> objects;
  objects.reserve(report.objects.size());
  for (Detection detection : report.objects) {
    detection.offset += centre;
    objects.push_back(cpm_object_of(detection));
  }
  std::vector<cpm::Message> messages = with_objects(head, objects);
  cpm::Containers& first = messages.front().payload.containers;
  first.insert(first.begin() + 1, cpm::Container{std::move(sensors)});
  return messages;
}

}  // namespace harborline::v2x
