#!/bin/sh
# sbatch night.sbatch DAY, in a folder that has night.py, logs, models and backup.
#SBATCH --nodes=2
#SBATCH --exclusive
#SBATCH --time=6:00:00
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
exec drumline slurm --backup backup --series minutes --key "minutes-$1" night.py -- "$1" logs trips models
