// All that a gateway needs in order to speak for its vehicles. `harborline gateways add` writes it.
#pragma once

#include "model/unbound.h"
#include "v2x/outfit.h"
#include "wire/credentials.h"

namespace harborline::roster {

// One of a gateway's own vehicles.
struct Member {
  std::string name;
  v2x::Outfit outfit;
  bool thinned = false;
  // The operator has declared that what comes on these is this vehicle's: whatever has one of its station
  // ids or, if it has none, everything. A topic stands for those under it too, and port 0 for any.
  std::vector<std::string> topics;
  std::vector<Endpoint> addresses;
  std::vector<std::uint32_t> station_ids;

  VehicleId id() const { return vehicle_id(name); }
  void fields(auto& io) {
    io(name, outfit.format, outfit.station, outfit.size, outfit.range_m, outfit.fov_deg, outfit.heading_deg,
       thinned, topics, addresses, station_ids);
  }
};

// A segment of the map as it was when the file was written.
struct Road {
  std::string name;
  std::vector<LatLon> line;
  LatLon post;  // A listener that stands here gets this segment's scenes.

  void fields(auto& io) { io(name, line, post); }
};

struct GatewayKey {
  std::string name;
  wire::SecretKey secret;
  wire::PublicKey key{};
  wire::Signature signature{};  // The authority's, that `key` is a gateway's.
  wire::PublicKey authority{};
  std::vector<wire::Contact> seeds;
  std::vector<Member> members;
  std::vector<Road> roads;

  // For a member's id, an unbound_id or a listener_id. It only copies. Nodes refuse any other id. Draw the
  // number of a listener at random, so that no two processes share one.
  wire::Credentials credentials_of(VehicleId sender) const;
  void fields(auto& io) { io(name, secret, key, signature, authority, seeds, members, roads); }
};

// Both throw Error, naming the file.
void write_gateway_key(const std::filesystem::path& path, const GatewayKey& key);
GatewayKey read_gateway_key(const std::filesystem::path& path);

}  // namespace harborline::roster
