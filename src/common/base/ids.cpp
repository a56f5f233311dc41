#include "base/ids.h"

#include <absl/strings/ascii.h>
#include <sodium.h>

#include <array>
#include <cstring>
#include <string>

namespace harborline {
namespace {

std::uint64_t hash_name(std::string_view domain, std::string_view name) {
  const std::string text = std::string(domain).append(name);
  std::array<unsigned char, crypto_generichash_BYTES_MIN> digest{};
  crypto_generichash(digest.data(), digest.size(), reinterpret_cast<const unsigned char*>(text.data()),
                     text.size(), nullptr, 0);
  std::uint64_t value = 0;
  std::memcpy(&value, digest.data(), sizeof value);
  return value;
}

}  // namespace

std::string region_name(RegionId region) { return "r" + std::to_string(raw(region)); }

VehicleId vehicle_id(std::string_view name) { return VehicleId{hash_name("vehicle:", name)}; }

GroupId group_id(std::string_view group, std::string_view vehicle) {
  return GroupId{group.empty() ? hash_name("alone:", vehicle) : hash_name("group:", group)};
}

MakeId make_id(std::string_view make) {
  const std::string name = absl::AsciiStrToLower(std::string(make));
  return name.empty() || name == "default" ? kDefaultMake : MakeId{hash_name("make:", name)};
}

}  // namespace harborline
