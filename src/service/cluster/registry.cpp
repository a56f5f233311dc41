#include "cluster/registry.h"

#include <fcntl.h>
#include <sodium.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "base/error.h"
#include "base/replace_file.h"
#include "cluster/composed.h"

namespace harborline {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SensorProfile, min_range_m, min_fov_deg, min_sigma_m, max_sigma_m,
                                   min_confidence)
}  // namespace harborline

namespace harborline::cluster {
namespace {

constexpr int kFormat = 1;
// More seeds find a live node when more are dead, and make each vehicle's credentials bigger.
constexpr std::size_t kSeeds = 8;

std::string line_of(const Enrolment& enrolment) {
  const nlohmann::json line{{"format", kFormat},
                            {"name", enrolment.name},
                            {"group", enrolment.group},
                            {"profile", enrolment.profile},
                            {"key_number", enrolment.key_number}};
  // The leading break keeps this line whole even if a crash cut the one before it short.
  return "\n" + line.dump() + "\n";
}

// Nothing if the line is blank, or was cut short before anyone was told that it was recorded.
std::optional<Enrolment> enrolment_in(const std::string& text) {
  const auto line = nlohmann::json::parse(text, nullptr, false);
  if (line.is_discarded()) return std::nullopt;
  if (line.at("format") != kFormat) throw Error("written by a later version of harborline");
  return Enrolment{line.at("name"), line.at("group"), line.at("profile"), line.at("key_number")};
}

}  // namespace

Registry::Registry(const Directory& directory) : path_(directory.registry_path()) { read_new_lines(); }

void Registry::read_new_lines() {
  std::ifstream file(path_, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(bytes_read_));
  // A line with no end is still being written.
  for (std::string text; std::getline(file, text) && !file.eof();) {
    try {
      if (auto enrolment = enrolment_in(text)) remember(*enrolment);
    } catch (const std::exception& error) {
      throw Error("{}:{}: {}", path_.string(), lines_read_ + 1, error.what());
    }
    bytes_read_ += text.size() + 1;
    ++lines_read_;
  }
}

void Registry::record(const Enrolment& enrolment) {
  const std::lock_guard lock(mutex_);
  const VehicleId id = vehicle_id(enrolment.name);
  if (const auto known = vehicles_.find(id); known != vehicles_.end() && known->second.name != enrolment.name)
    throw Error("\"{}\" hashes to the same id as \"{}\": rename it", enrolment.name, known->second.name);
  // One write to the end of the file, so that lines from several processes don't mix.
  const std::string line = line_of(enrolment);
  const int file = open(path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  const bool written = file >= 0 && write(file, line.data(), line.size()) == std::ssize(line);
  const int cause = errno;
  if (file >= 0) close(file);
  if (!written) throw Error("{}: can't be written: {}", path_.string(), std::strerror(cause));
  remember(enrolment);
}

void Registry::remember(const Enrolment& enrolment) {
  vehicles_.insert_or_assign(vehicle_id(enrolment.name), enrolment);
  names_.try_emplace(composed(enrolment.name), enrolment.name);
  groups_.try_emplace(composed(enrolment.group), enrolment.group);
}

Enrolment Registry::enrol(std::string_view name, std::string_view group) {
  if (auto known = find(vehicle_id(name)); known && known->name == name) return std::move(*known);
  Enrolment enrolment{std::string(name), std::string(group)};
  record(enrolment);
  return enrolment;
}

void Registry::sync() const {
  sync_path(path_);
  sync_path(path_.parent_path());
}

std::optional<Enrolment> Registry::find(VehicleId vehicle) {
  const std::lock_guard lock(mutex_);
  if (!vehicles_.contains(vehicle)) read_new_lines();
  const auto found = vehicles_.find(vehicle);
  return found == vehicles_.end() ? std::nullopt : std::optional(found->second);
}

std::string Registry::name_of(VehicleId vehicle) {
  auto enrolment = find(vehicle);
  return enrolment ? std::move(enrolment->name) : fmt::format("{:016x}", raw(vehicle));
}

std::string Registry::name_as_enrolled(std::string_view name) {
  if (find(vehicle_id(name))) return std::string(name);
  const std::lock_guard lock(mutex_);
  const auto found = names_.find(composed(name));
  return found == names_.end() ? std::string(name) : found->second;
}

std::string Registry::group_as_enrolled(std::string_view group) {
  const std::lock_guard lock(mutex_);
  const auto found = groups_.find(composed(group));
  return found == groups_.end() ? std::string(group) : found->second;
}

Issuer::Issuer(const wire::SigningKey& authority, std::shared_ptr<const Cluster> cluster)
    : authority_(authority), cluster_(std::move(cluster)), active_nodes_(cluster_->active_nodes()) {}

wire::SecretKey Issuer::key_of(const Enrolment& enrolment) const {
  const Bytes subject = encode(std::tuple{std::string("vehicle key"), enrolment.name, enrolment.key_number});
  const wire::Seed secret = authority_.seed();
  wire::SecretKey key;
  crypto_generichash(key.bytes.data(), key.bytes.size(), subject.data(), subject.size(), secret.data(),
                     secret.size());
  return key;
}

wire::Credentials Issuer::credentials_of(const Enrolment& enrolment) const {
  const Identity identity = enrolment.identity();
  const std::size_t count = std::min(kSeeds, active_nodes_.size());
  const std::size_t first = raw(identity.vehicle) % active_nodes_.size();
  std::vector<wire::Contact> seeds;
  for (std::size_t seed = 0; seed < count; ++seed) {
    const std::size_t index = (first + seed * active_nodes_.size() / count) % active_nodes_.size();
    seeds.push_back(cluster_->find(active_nodes_[index])->contact());
  }
  return wire::make_credentials(authority_, identity, key_of(enrolment), std::move(seeds));
}

}  // namespace harborline::cluster
