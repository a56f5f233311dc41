#include "stations/speakers.h"

#include "base/error.h"
#include "stations/orange_writer.h"
#include "v2x/translator.h"

namespace harborline::stations {

Speakers::Speakers(const Kit& kit) : wrapping_(kit.wrapping), pseudonym_life_(kit.pseudonym_life) {
  for (const Equipment& equipment : kit.vehicles) {
    by_name_[equipment.vehicle] = speakers_.size();
    Speaker& speaker = speakers_.emplace_back();
    speaker.equipment = equipment;
    for (const Pseudonym& pseudonym : equipment.pseudonyms) {
      if (!pseudonym.signer.empty()) speaker.signers.push_back(geonet::Signer::load(pseudonym.signer));
    }
  }
}

std::size_t Speakers::index_of(const std::string& vehicle) const {
  const auto found = by_name_.find(vehicle);
  if (found == by_name_.end())
    throw Error("the kit lacks the vehicle {}: make it with the same scenario, options and duration",
                vehicle);
  return found->second;
}

void Speakers::thin(sim::Step& step, const Plane& plane) {
  const auto sends_cpms = [](const Speaker& speaker) { return is_cpm(speaker.equipment.format); };
  for (TrueVehicle& vehicle : step.truth.joined)
    vehicle.thinned |= by_name_.contains(vehicle.name) && sends_cpms(speakers_[index_of(vehicle.name)]);
  for (RecordedReport& recorded : step.reports) {
    Speaker& speaker = speakers_[index_of(recorded.vehicle)];
    if (sends_cpms(speaker) && !std::exchange(recorded.thinned, true))
      speaker.thinner.thin(plane.to_plane(recorded.report.position), recorded.report);
  }
}

std::vector<Bytes> Speakers::messages_of(const RecordedReport& recorded, Duration elapsed) const {
  const Speaker& speaker = speakers_[index_of(recorded.vehicle)];
  const Equipment& equipment = speaker.equipment;
  const auto turn = std::clamp<std::int64_t>((elapsed - equipment.began) / pseudonym_life_, 0,
                                             std::ssize(equipment.pseudonyms) - 1);
  const std::uint32_t station_id = equipment.pseudonyms[turn].station_id;
  const Report& report = recorded.report;
  const v2x::Outfit outfit{equipment.format, recorded.station, report.size};
  if (outfit.format == v2x::Format::kOrange) return orange_messages_of(report, outfit, station_id);
  std::vector<Bytes> messages = v2x::messages_of(report, outfit, station_id);
  if (wrapping_ == Wrapping::kBare) return messages;

  const geonet::Service service = service_of(outfit.format);
  const std::uint16_t port = outfit.format == v2x::Format::kCam   ? geonet::kCamPort
                             : outfit.format == v2x::Format::kVam ? geonet::kVamPort
                                                                  : geonet::kCpmPort;
  for (Bytes& message : messages) {
    const Bytes broadcast = geonet::broadcast_of(
        message, station_id, {report.position, report.speed(), report.heading()}, report.measured, port);
    // A sender attaches its certificate with each new pseudonym, and once a second.
    const std::int64_t occasion = turn + elapsed / 1s;
    message = speaker.signers.empty()
                  ? geonet::unsigned_packet(broadcast)
                  : speaker.signers[turn].signed_packet(
                        broadcast, report.measured, speaker.attached.exchange(occasion) != occasion, service);
  }
  return messages;
}

}  // namespace harborline::stations
