#include "convert/senders_file.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <asio/ip/udp.hpp>

#include "admin/addresses.h"
#include "admin/fleet_list.h"
#include "admin/table.h"
#include "base/error.h"
#include "base/socket_address.h"

namespace harborline::convert {
namespace {

constexpr auto kColumns = std::to_array<admin::FurtherColumn>({{"format"},
                                                               {"ids"},
                                                               {"topic"},
                                                               {"address"},
                                                               {"length", "m"},
                                                               {"width", "m"},
                                                               {"height", "m"},
                                                               {"range", "m"},
                                                               {"fov", "deg"},
                                                               {"heading", "deg"}});

// One sender's further cells.
class Row {
 public:
  Row(const admin::OtherCells& cells, const std::string& origin) : cells_(cells), origin_(origin) {}

  v2x::Format format() const {
    const std::string& word = required("format");
    for (std::size_t index = 0; index < v2x::kFormatNames.size(); ++index) {
      if (admin::plain_heading(word) == admin::plain_heading(std::string(v2x::kFormatNames[index])))
        return static_cast<v2x::Format>(index);
    }
    throw Error("{}format is \"{}\", and must be one of {}", origin_, word,
                fmt::join(v2x::kFormatNames, ", "));
  }

  std::vector<std::uint32_t> ids(Ids need) const {
    if (need == Ids::kRequired) required("ids");
    std::vector<std::uint32_t> ids;
    for (const std::string& word : words("ids")) {
      if (!absl::SimpleAtoi(word, &ids.emplace_back()))
        throw Error("{}the id \"{}\" is not a whole number under 2^32", origin_, word);
    }
    return ids;
  }

  std::vector<std::string> topics() const {
    std::vector<std::string> topics = words("topic");
    for (const std::string& topic : topics) {
      if (topic.find_first_of("+#") != std::string::npos)
        throw Error("{}the topic \"{}\" has a wildcard. It stands for all those under it without one",
                    origin_, topic);
    }
    return topics;
  }

  std::vector<Endpoint> addresses() const {
    std::vector<Endpoint> addresses;
    for (const std::string& word : words("address")) {
      try {
        const cluster::Node parts = admin::node_at("sender", word, 0, 0);
        addresses.push_back(endpoint_of(
            *asio::ip::udp::endpoint(asio::ip::make_address(parts.host), parts.endpoint.port).data()));
      } catch (const std::exception&) {
        throw Error("{}\"{}\" is not an IP address, with or without a port", origin_, word);
      }
    }
    return addresses;
  }

  std::optional<float> figure(const std::string& name, float most) const {
    const auto cell = cells_.find(name);
    if (cell == cells_.end()) return std::nullopt;
    const float value = admin::number_in(cell->second, name, origin_);
    if (!(value >= 0 && value <= most))
      throw Error("{}{} is {}, and must be from 0 to {}", origin_, name, value, most);
    return value;
  }

 private:
  std::vector<std::string> words(const std::string& name) const {
    const auto cell = cells_.find(name);
    if (cell == cells_.end()) return {};
    return absl::StrSplit(cell->second, absl::ByAnyChar(" \t\n"), absl::SkipEmpty());
  }

  const std::string& required(const std::string& name) const {
    const auto cell = cells_.find(name);
    if (cell == cells_.end()) throw Error("{}the sender has no {}", origin_, name);
    return cell->second;
  }

  const admin::OtherCells& cells_;
  const std::string& origin_;
};

Sender sender_of(admin::Application application, const Row& row, Ids ids) {
  const cluster::Enrolment enrolled = application.applied_to({});
  const auto side = [&](const char* name) { return row.figure(name, kMaxDimensionM).value_or(0); };
  v2x::Outfit outfit{row.format(), enrolled.station, {side("length"), side("width"), side("height")}};
  outfit.range_m = row.figure("range", kMaxOffsetM).value_or(outfit.range_m);
  outfit.fov_deg = row.figure("fov", 360).value_or(outfit.fov_deg);
  outfit.heading_deg = row.figure("heading", 360);
  application.thinned = application.thinned.value_or(is_cpm(outfit.format));
  return {{.vehicle = enrolled.name,
           .group = enrolled.group,
           .make = enrolled.make,
           .station = enrolled.station,
           .thinned = *application.thinned,
           .profile = enrolled.profile},
          outfit,
          row.ids(ids),
          application,
          row.topics(),
          row.addresses()};
}

}  // namespace

std::vector<Sender> read_senders(const std::filesystem::path& path, Ids ids) {
  const admin::FleetList list = admin::read_fleet_list(path, kColumns);
  std::vector<Sender> senders;
  absl::flat_hash_map<std::uint32_t, std::size_t> owners;
  for (std::size_t index = 0; index < list.vehicles.size(); ++index) {
    const admin::Application& application = list.vehicles[index];
    senders.push_back(sender_of(application, Row(list.other_cells[index], application.origin), ids));
    for (const std::uint32_t id : senders.back().station_ids) {
      if (const std::size_t owner = owners.try_emplace(id, index).first->second; owner != index)
        throw Error("{}the id {} is also \"{}\"'s", application.origin, id, list.vehicles[owner].name);
    }
  }
  return senders;
}

}  // namespace harborline::convert
