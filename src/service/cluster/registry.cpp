#include "cluster/registry.h"

#include <fcntl.h>
#include <simdjson.h>
#include <sodium.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "base/error.h"
#include "base/replace_file.h"
#include "cluster/revocations.h"

namespace harborline {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SensorProfile, min_range_m, min_fov_deg, min_sigma_m, max_sigma_m,
                                   min_confidence)
}  // namespace harborline

namespace harborline::cluster {
namespace {

constexpr int kFormat = 1;
// More seeds find a live node when more are dead, and make each vehicle's credentials bigger.
constexpr std::size_t kSeeds = 8;

constexpr const char* kUnauditedKey = "unaudited_us";

std::string line_of(const Enrolment& enrolment, std::optional<WallTime> unaudited) {
  nlohmann::json line{{"format", kFormat},
                      {"name", enrolment.name},
                      {"group", enrolment.group},
                      {"make", enrolment.make},
                      {"roadside", enrolment.station == Station::kRoadside},
                      {"thinned", enrolment.thinned},
                      {"profile", enrolment.profile},
                      {"key_number", enrolment.key_number}};
  if (unaudited) line[kUnauditedKey] = unaudited->time_since_epoch().count();
  // The leading break keeps this line whole even if a crash cut the one before it short.
  return "\n" + line.dump() + "\n";
}

template <class T>
T value_or(simdjson::dom::element line, std::string_view key, T absent) {
  const auto value = line[key];
  return value.error() == simdjson::NO_SUCH_FIELD ? absent : T(value);
}

Enrolment enrolment_in(simdjson::dom::element line) {
  if (std::int64_t(line["format"]) != kFormat) throw Error("written by a later version of harborline");
  const auto limit = [profile = line["profile"]](const char* key) {
    return static_cast<float>(double(profile[key]));
  };
  return Enrolment{.name = std::string(std::string_view(line["name"])),
                   .group = std::string(std::string_view(line["group"])),
                   .make = std::string(value_or<std::string_view>(line, "make", "")),
                   .station = value_or(line, "roadside", false) ? Station::kRoadside : Station::kVehicle,
                   .thinned = value_or(line, "thinned", false),
                   .profile = {limit("min_range_m"), limit("min_fov_deg"), limit("min_sigma_m"),
                               limit("max_sigma_m"), limit("min_confidence")},
                   .key_number = static_cast<std::uint32_t>(std::uint64_t(line["key_number"]))};
}

}  // namespace

Registry::Registry(const Directory& directory) : path_(directory.registry_path()) { read_new_lines(); }

Registry::Registry(const Directory& directory, const Cluster& cluster) : path_(directory.registry_path()) {
  adopt(cluster);
}

void Registry::read_new_lines() {
  simdjson::dom::parser parser;
  std::ifstream file(path_, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(bytes_read_));
  // A line with no end is still being written.
  for (std::string text; std::getline(file, text) && !file.eof();) {
    try {
      // It is blank, or was cut short before anyone was told that it was recorded, unless it parses.
      if (simdjson::dom::element line; parser.parse(text).get(line) == simdjson::SUCCESS) {
        const Enrolment enrolment = enrolment_in(line);
        const VehicleId id = vehicle_id(enrolment.name);
        if (!listed_.contains(id) && !erased_.contains(id)) remember(enrolment);
        has_erased_line_ |= erased_.contains(id);
        if (std::int64_t time_us = 0; line[kUnauditedKey].get(time_us) == simdjson::SUCCESS)
          unaudited_.try_emplace(id, Duration{time_us});
      }
    } catch (const std::exception& error) {
      throw Error("{}:{}: {}", path_.string(), lines_read_ + 1, error.what());
    }
    bytes_read_ += text.size() + 1;
    ++lines_read_;
  }
}

void Registry::record(const Enrolment& enrolment, std::optional<WallTime> unaudited) {
  const std::lock_guard lock(mutex_);
  const VehicleId id = vehicle_id(enrolment.name);
  if (const auto other = known(id); other && other->name != enrolment.name)
    throw Error("\"{}\" hashes to the same id as \"{}\": rename it", enrolment.name, other->name);
  // One write to the end of the file, so that lines from several processes don't mix.
  const std::string line = line_of(enrolment, unaudited);
  const int file = open(path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  const bool written = file >= 0 && write(file, line.data(), line.size()) == std::ssize(line);
  const int cause = errno;
  if (file >= 0) close(file);
  if (!written) throw Error("{}: can't be written: {}", path_.string(), std::strerror(cause));
  remember(enrolment);
}

Enrolment Registry::as_spelled(Enrolment enrolment) {
  spellings_.vehicles.add(enrolment.name);
  enrolment.group = spellings_.groups.add(enrolment.group);
  enrolment.make = spellings_.makes.add(enrolment.make);
  return enrolment;
}

void Registry::remember(const Enrolment& enrolment) {
  vehicles_.insert_or_assign(vehicle_id(enrolment.name), as_spelled(enrolment));
}

std::optional<Enrolment> Registry::known(VehicleId vehicle) {
  if (const auto found = vehicles_.find(vehicle); found != vehicles_.end()) return found->second;
  auto listed = listed_.find(vehicle);
  return listed ? std::optional(as_spelled(std::move(*listed))) : std::nullopt;
}

void Registry::adopt(const Cluster& cluster) {
  const std::lock_guard lock(mutex_);
  vehicles_.clear();
  spellings_ = {};
  for (const auto& [id, group] : cluster.trial_groups) spellings_.groups.add(group);
  for (const auto& [id, make] : cluster.trial_makes) spellings_.makes.add(make);
  listed_ = cluster.vehicles;
  erased_ = erased_in(cluster);
  listed_.for_each([this](VehicleId, const Enrolment& enrolment) { as_spelled(enrolment); });
  bytes_read_ = lines_read_ = 0;
  read_new_lines();
  for (const auto& [id, model] : cluster.sensor_model.makes) spellings_.makes.add(model.name);
}

Enrolment Registry::enrol(const Enrolment& enrolment) {
  const VehicleId id = vehicle_id(enrolment.name);
  if (auto known = find(id); known && known->name == enrolment.name) return std::move(*known);
  record(enrolment, read_clocks().wall);
  return find(id).value_or(enrolment);
}

void Registry::blank_out_erased() {
  const std::lock_guard lock(mutex_);
  read_new_lines();
  if (!std::exchange(has_erased_line_, false)) return;
  std::ifstream in(path_, std::ios::binary);
  std::fstream out(path_, std::ios::binary | std::ios::in | std::ios::out);
  std::streamoff offset = 0;
  for (std::string text; std::getline(in, text); offset += std::ssize(text) + 1) {
    const auto line = nlohmann::json::parse(text, nullptr, false);
    if (line.is_object() && erased_.contains(vehicle_id(line.value("name", ""))))
      out.seekp(offset) << std::string(text.size(), ' ');
  }
  if (!out.flush()) throw Error("{}: can't be written: {}", path_.string(), std::strerror(errno));
  sync();
}

void Registry::sync() const {
  if (!std::filesystem::exists(path_)) return;
  sync_path(path_);
  sync_path(path_.parent_path());
}

std::optional<Enrolment> Registry::find(VehicleId vehicle) {
  const std::lock_guard lock(mutex_);
  if (auto found = known(vehicle)) return found;
  read_new_lines();
  return known(vehicle);
}

std::string Registry::name_of(VehicleId vehicle) {
  auto enrolment = find(vehicle);
  return enrolment ? std::move(enrolment->name) : fmt::format("{:016x}", raw(vehicle));
}

std::string Registry::name_as_enrolled(std::string_view name) {
  if (find(vehicle_id(name))) return std::string(name);
  const std::lock_guard lock(mutex_);
  return spellings_.vehicles.find(name);
}

std::string Registry::group_as_enrolled(std::string_view group) {
  const std::lock_guard lock(mutex_);
  return spellings_.groups.find(group);
}

std::string Registry::make_as_enrolled(std::string_view make) {
  const std::lock_guard lock(mutex_);
  return spellings_.makes.find(make);
}

std::map<VehicleId, Enrolment> Registry::all() {
  const std::lock_guard lock(mutex_);
  read_new_lines();
  std::map<VehicleId, Enrolment> all(vehicles_.begin(), vehicles_.end());
  listed_.for_each(
      [&](VehicleId id, const Enrolment& listed) { all.try_emplace(all.end(), id, as_spelled(listed)); });
  return all;
}

std::map<VehicleId, Enrolment> Registry::unlisted() {
  const std::lock_guard lock(mutex_);
  read_new_lines();
  std::map<VehicleId, Enrolment> recorded(vehicles_.begin(), vehicles_.end());
  std::erase_if(recorded, [this](const auto& one) { return listed_.contains(one.first); });
  return recorded;
}

std::optional<WallTime> Registry::enrolled_unaudited_at(VehicleId vehicle) {
  const std::lock_guard lock(mutex_);
  const auto found = unaudited_.find(vehicle);
  return found == unaudited_.end() ? std::nullopt : std::optional(found->second);
}

Issuer::Issuer(const wire::SigningKey& authority, const std::shared_ptr<const Cluster>& cluster)
    : authority_(authority), layout_(cluster->layout()) {
  for (const Node& node : cluster->nodes) {
    if (node.standing == Standing::kActive && node.is_resolved()) contacts_.push_back(node.contact());
  }
  std::ranges::stable_sort(contacts_, {},
                           [this](const wire::Contact& each) { return layout_.zone_of(each.node); });
}

wire::SecretKey Issuer::key_of(const Enrolment& enrolment) const {
  return key_for(encode(std::tuple{std::string("vehicle key"), enrolment.name, enrolment.key_number}));
}

wire::SecretKey Issuer::key_of_gateway(const Gateway& gateway) const {
  return key_for(encode(std::tuple{std::string("gateway key"), gateway.name, gateway.key_number}));
}

wire::SecretKey Issuer::key_for(ByteView subject) const {
  const wire::Seed secret = authority_.seed();
  wire::SecretKey key;
  crypto_generichash(key.bytes.data(), key.bytes.size(), subject.data(), subject.size(), secret.data(),
                     secret.size());
  return key;
}

std::vector<wire::Contact> Issuer::seeds_from(std::uint64_t number) const {
  if (contacts_.empty()) throw Error("no node's host name resolves from here, so vehicles could reach none");
  const std::size_t count = std::min(kSeeds, contacts_.size());
  const std::size_t first = number % contacts_.size();
  std::vector<wire::Contact> seeds;
  seeds.reserve(count);
  for (std::size_t seed = 0; seed < count; ++seed)
    seeds.push_back(contacts_[(first + seed * contacts_.size() / count) % contacts_.size()]);
  spread(seeds.front().node, std::span(seeds).subspan(1), layout_, &wire::Contact::node);
  return seeds;
}

wire::Credentials Issuer::credentials_of(const Enrolment& enrolment) const {
  const Identity identity = enrolment.identity();
  return wire::make_credentials(authority_, identity, key_of(enrolment), seeds_from(raw(identity.vehicle)));
}

}  // namespace harborline::cluster
