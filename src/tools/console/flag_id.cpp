#include "console/flag_id.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/whole_number.h"

namespace harborline::console {

std::optional<FlagId> parse_flag_id(std::string_view text) {
  const std::size_t dash = text.rfind('-');
  if (dash == std::string_view::npos) return std::nullopt;
  const std::string_view number = text.substr(dash + 1);
  const std::size_t dot = number.find('.');
  FlagId id{std::string(text.substr(0, dash)),
            whole_number<std::uint32_t>(number.substr(0, dot)).value_or(0)};
  if (id.serial == 0) return std::nullopt;
  if (dot == std::string_view::npos) return id;
  const auto tag = whole_number<std::uint32_t>(number.substr(dot + 1), 16);
  if (!tag) return std::nullopt;
  id.tag = FlagTag{*tag};
  return id;
}

std::string id_of(std::string_view name, FlagKey flag, bool shares_serial) {
  return shares_serial ? fmt::format("{}-{}.{:08x}", name, flag.serial, raw(flag.tag))
                       : fmt::format("{}-{}", name, flag.serial);
}

std::vector<std::string> ids_of_open_flags(std::string_view name, const judge::Dossier& dossier) {
  std::vector<std::string> ids;
  ids.reserve(dossier.open_flags.size());
  for (const judge::OpenFlag& flag : dossier.open_flags)
    ids.push_back(
        id_of(name, flag.key(), flags_fitting({.serial = flag.serial}, {}, {}, dossier).size() > 1));
  return ids;
}

std::set<FlagKey> flags_fitting(const FlagId& id, VehicleId vehicle, const Ledger& ledger,
                                const judge::Dossier& dossier) {
  const std::vector<FlagKey> latest = dossier.latest_flags();
  std::set<FlagKey> flags(latest.begin(), latest.end());
  for (const LedgerFlag& flag : ledger.flags) {
    if (flag.record.vehicle == vehicle) flags.insert(flag.record.key());
  }
  std::erase_if(flags, [&](FlagKey flag) { return flag != FlagKey{id.serial, id.tag.value_or(flag.tag)}; });
  return flags;
}

FlagKey flag_meant(const FlagId& id, VehicleId vehicle, const Ledger& ledger, const judge::Dossier& dossier) {
  const std::set<FlagKey> flags = flags_fitting(id, vehicle, ledger, dossier);
  if (id.tag && flags.empty()) throw Error("there is no such flag");
  if (flags.size() <= 1) return flags.empty() ? FlagKey{id.serial} : *flags.begin();
  std::string ids;
  for (const FlagKey flag : flags) ids += (ids.empty() ? "" : " or ") + id_of(id.name, flag, true);
  throw Error("its number was given again after a record was lost, so say which flag is meant: {}", ids);
}

}  // namespace harborline::console
