// The frozen judge: for each kind of lie, trees that give a run's log likelihood ratio, and a bar.
#pragma once

#include "ratio/features.h"

namespace harborline::ratio {

class Model {
 public:
  // Throws Error, naming the cause.
  explicit Model(std::string_view json);

  // By how much the run's ratio is above its bar. Above zero, it convicts.
  float excess_nats(std::size_t head, const Features& features) const;

  const sight::Forest& trees_of(std::size_t head) const { return heads_.at(head).forest; }

 private:
  struct Head {
    sight::Forest forest;
    float bar_nats = 0;
  };

  std::array<Head, kHeadNames.size()> heads_;
};

// The one in model.json.
const Model& built_in_model();

}  // namespace harborline::ratio
