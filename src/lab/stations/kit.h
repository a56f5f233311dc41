// What a simulated fleet needs in order to speak the standard formats, and a city in order to enrol it.
#pragma once

#include "base/bytes.h"
#include "sim/world.h"
#include "v2x/outfit.h"

namespace harborline::stations {

// Orange's JSON is always bare.
enum class Wrapping : std::uint8_t { kBare, kGeonet, kSigned, kLast = kSigned };

struct Pseudonym {
  std::uint32_t station_id = 0;
  Bytes signer;  // As saved. Empty if it signs nothing.

  void fields(auto& io) { io(station_id, signer); }
};

struct Equipment {
  std::string vehicle;
  v2x::Format format{};
  Duration began{};  // When its first pseudonym did, from the start of the run.
  std::vector<Pseudonym> pseudonyms;

  void fields(auto& io) { io(vehicle, format, began, pseudonyms); }
};

struct Kit {
  Wrapping wrapping{};
  Duration pseudonym_life{};
  std::vector<Equipment> vehicles;

  void fields(auto& io) { io(wrapping, pseudonym_life, vehicles); }
};

struct KitOptions {
  // Dealt to the senders in turn. One with no sensors gets the awareness message of that family.
  std::vector<v2x::Format> formats{v2x::Format::kCpm241};
  Wrapping wrapping = Wrapping::kSigned;
  Duration pseudonym_life = 5min;
};

std::string topic_of(std::string_view vehicle);

// Plays the world to its end, to learn who drives and when. Writes the kit, senders.csv, pseudonyms.csv,
// root.cert and authority.cert in the folder. Both throw Error.
Kit make_kit(sim::World& world, const KitOptions& options, const std::filesystem::path& folder);
Kit read_kit(const std::filesystem::path& folder);

}  // namespace harborline::stations
